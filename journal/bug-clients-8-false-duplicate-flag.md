# clients-8: the only request with a key gets `duplicate: true`

- **Found by** the independent test of the clients: with cut connections between a follower and the leader, 8 of 400 unique keys were flagged.
- **Cause:** the forwarder's retry met its own first attempt. The log remembered a stored append and a repeated key as the same outcome.
- **Fix:** a forwarded append with a key asks the log to keep the two apart, by a flag of payload version 3.
- **Cost:** none. Below cluster version 3 the bug remains. The Go client's `Duplicate` still covers its own attempts, as documented.
- **Test:** `TestForwardedRetryIsADuplicateOnlyOfAnotherRequest`.
