# confirm-10: the keys of many logs are missing while all is reported as uploaded

- **Found by** an independent test, confirm-10. A node with 1,000 logs was lost 12 s after "All reported records are uploaded", and over 630 restored logs refused keyed appends.
- **Cause:** a node put one key object at a time, and the status counted only records.
- **Fix:** it puts up to 32 at a time. A log is pending while it lacks the key objects of removed records, or once a change of its cursors has missed a round.
- **Left:** the age of such keys and cursors counts from when the present leader has noticed them.
- **Tests:** `TestKeysOfManyLogsFollowTheirFirstCheckpointWithinSeconds`, `TestStatusCountsPendingCursorsAndKeys`.
- **Open, as restore-key-gap:** the first checkpoint still precedes the key objects. A log that is restored from in between refuses keyed appends (`TestRestoreAtTheStartOfABackupTakesKeyedAppends`, an expected failure).
