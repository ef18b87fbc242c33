# clients-9: a reader with short timeouts does not resume

- **Found by** the independent test of the clients: polling with 20 ms returned nothing for 20 s after a leader transfer.
- **Cause:** the end of a call closed a stream whose first response had not arrived.
- **Fix:** a stream opens in the background, for the reader's lifetime (`client/stream_opening.go`).
- **Cost:** an open reader keeps looking for its leader between calls.
- **Tests:** `TestReaderWithShortTimeoutsFollowsANewLeader`, `TestReaderFindsLogCreatedBetweenPolls`.
