# record-2: weir verify fails on a healthy log whose records leave the disk meanwhile (open)

- **Found by** an independent test, record-2. Verifications that took several seconds failed with "offset was removed by retention", also for a log that was only evicted.
- **Cause:** a verification fixes the end offset of each log at its start. Its three attempts all ask for the hash at that offset.
- **Fix to try:** fetch the end again before each attempt.
- **Expected failure:** `TestVerificationPassesAHealthyLogThatIsTrimmedMeanwhile`.
