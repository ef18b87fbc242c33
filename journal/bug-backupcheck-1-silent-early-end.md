# backupcheck-1: a restore ended before uploaded records without a warning

- **Found by** an independent test, backupcheck-1. The cluster was lost while it uploaded the backlog of an outage. `weir restore` returned 10 of 1,010 records and no warning, although `--to-time` planned 490.
- **Cause:** the plan warned only of a later checkpoint that was incomplete. It ignored the ranges that no checkpoint followed.
- **Fix:** it also warns of those, and names the `--to-time` that includes them. A verification does not, because it waits for uploads and compares the ends itself.
- **Not chosen:** adding those records. Only a checkpoint has the producers, so their retries would be stored twice.
- **Test:** `TestRestoreWarnsOfRecordsThatNoCheckpointFollows`.
