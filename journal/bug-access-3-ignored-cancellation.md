# access-3: `weir read` ignores SIGTERM while its output is slow

- **Found by** the independent test of the clients' fixes, as an unreleased regression: the command printed 99 MB more and exited with 0.
- **Cause:** `Reader.Next` checked its context only if no response was buffered, which a slow consumer never sees.
- **Fix:** it checks the context first. The buffered records stay for the next call.
- **Cost:** none.
- **Test:** `TestEndedContextStopsAReaderWithBufferedRecords`.
