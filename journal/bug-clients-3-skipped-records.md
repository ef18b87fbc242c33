# clients-3: a reader without a record skips what retention removes

- **Found by** the independent test of the clients: a reader that waited from `AtTime` or `Position{}` was disconnected, and returned a record 2,882 offsets later.
- **Cause:** only records moved the position, so a new stream resolved the start again.
- **Fix:** every response moves it. A reader from a time resumes at that offset, and drops earlier records itself.
- **Cost:** after a failover, a reader from a future time receives the records before it, and fails if retention removed any of them.
- **Test:** `TestReaderWithoutARecordReportsWhatRetentionRemoved`.
