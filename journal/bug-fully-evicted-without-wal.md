# fully-evicted: a replica without a WAL and without a local record is not found (open)

- **Found by** an independent review, as lead 1 beside review-1.
- **Symptom:** `weir log recover` finds no history, although the store has every record. By the code, a former majority in that state archives nothing.
- **Cause:** a store that has evicted its last segment has no file, so nothing names the log or the position at which its objects must end.
- **Not tried:** keeping the header of the manifest, with the position of the end. A restore of the log returns the records meanwhile.
- **Test:** `TestRecoveryWithoutAWALFindsALogThatIsOnlyInTheStore`, an expected failure.
