# publishers-8: an entry node in another region triples the latency (open)

- **Found by** an independent test, publishers-8. With regions 100 ms apart and many clients, 9 and 11 of 12 publishers in the leader's region took 304 ms instead of 100.
- **Cause:** the Go client picks its entry node at random from its servers.
- **Fix to try:** choose among the servers with the lowest round trip.
- **Expected failure:** `TestPublishersInTheLeadersRegionTakeOneRoundTrip`.
