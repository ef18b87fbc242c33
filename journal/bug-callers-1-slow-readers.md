# callers-1: readers on a shared slow link are closed forever

- **Found by** the independent test of the fix of [journal-20](bug-journal-20-stuck-readers.md): of 200 readers of 1 MB records on
  50 Mbit/s, one got a record in 60 s.
- **Cause:** a response counted as stuck by its age alone. The closed readers reconnected and refilled the budget, so no response that took over 5 s finished.
- **Fix:** a response is stuck after 5 s in which the client acknowledged no byte, or after 5 s in total in which the socket had no
  backlog, so that only the stream's flow control held it. Both come from `TCP_INFO`; without that, the age decides.
- **Rejected:** any acknowledged byte as progress. Appends and heartbeats would hide the paused readers of their connection.
- **Cost:** slow readers that use up the budget make other large reads `BUSY` until they have their responses, as in v0.2.0.
- **Tests:** `TestReaderOnASlowLinkIsClosedOnlyIfItReceivesNothing`, and for the rejected rule `TestSmallResponsesDoNotHideStuckOnes`.
