# bucket-13: `--to-time` before the first checkpoint of a restored log omitted its new records

**Found by** an independent test, bucket-13, and a review of the journal, to-time-omits.

**Symptom.** The restore returned the state of the log's own restore. That took the first 5 s, or 3 hours once the tail objects were collected.

**Cause.** A replay could begin only at a checkpoint of the same stream.

**Fix.** It begins at the origin's state, as after a [forced recovery](bug-bucket-5-to-time-returns-a-replaced-history.md). The cursors are still those of the last checkpoint before the time, because no frame has them.

**Test.** `TestRestoreToATimeBeforeTheFirstCheckpointOfARestoredLog`.
