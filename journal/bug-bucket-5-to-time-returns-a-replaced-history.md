# bucket-5: `--to-time` after a forced recovery returned the replaced history

**Found by** an independent test, bucket-5.

**Symptom.** The store was down from a forced recovery until the requested time. The restore had 10 of 1,010 records, and no warning.

**Cause.** The plan took the newest checkpoint before that time from any history, and the new history had none.

**Fix.** The recoveries in the catalog objects on both sides of the time name the history. Its frames are replayed on the last checkpoint of the former history that its hash chain
contains, so the cursors stay. If the backup lacks that history, the log fails with the time to use instead. A later history also supplies earlier records that the former had yet to upload.

A replay from the log's first frame needs no new kind of origin, but reads the whole history on each voter and loses the cursors. It remains the last resort, with a warning.

**Test.** `TestRestoreToTimesAroundAForcedRecoveryDuringAnOutage`.

**Cost.** Such an origin needs cluster version 5.
