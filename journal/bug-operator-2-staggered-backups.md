# operator-2: copies that were taken one node at a time cannot be restored

Found by the independent test of the operator's tools. Five nodes lost cursors, and four never started again.

## Cause

A later copy held witnesses against the earlier ones, which then abandoned their WALs although no majority could rebuild them.

## Fix

As for [operator-1](bug-operator-1-returning-node.md), the WALs are kept. `weir log recover` continues from the newest replica, and the catalog
from the newest copy on any node.

## Cost

The restore needs that command, see [journal-5](bug-journal-5-restored-majority.md). The report's script for two restored nodes of three expected
the log to continue by itself. It was replaced by one that runs the command, and also checks a cursor.

## Tests

`TestStaggeredBackupsKeepRecordsAndCursors`, `TestClusterIsRestoredAsDocumented`, and the action `restore-cluster` of `test/virtual/seeded`.
