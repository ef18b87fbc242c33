# backups-6: an earlier recovery beats a later one of a copy of v0.2.0 (open)

Found by the independent test of the restore procedure. The returning nodes replaced the catalog, and the later appends moved to archives.

## Cause

At cluster version 2 a recovery has no nonce, so its history ID is below that of any recovery with one.

## Why it is open

Nodes of v0.2.0 may still be members. They would drop a nonce and compute another history ID. No other fix has been tried.

## Test

`TestLaterRecoveryOfACopyAtClusterVersion2Wins` is expected to fail.
