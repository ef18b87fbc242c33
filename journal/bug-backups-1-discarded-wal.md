# backups-1: a restore discards a WAL because one log has changed its replicas

Found by the independent test of the restore procedure. An unchanged log of one replica lost its records and its cursor.

## Cause

The node gave up its ID if any of its sole voters had gained or changed replicas since the copy. The fix of operator-1 had missed that path.

## Fix

It keeps the WAL. A suspect sole voter elects no leader, so that log is either confirmed by its current voters or removed.

## Cost

That log needs every voter for one election.

## Test

`TestRestoreKeepsTheWALIfOneLogHasGainedVoters`. The same report showed that the documented steps omitted clusters of one or two nodes (backups-5), which they now cover.
