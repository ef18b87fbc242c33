# backups-4: v0.2.0 discards the WAL of a node that has been suspect

Found by the independent test of the restore procedure. It was a regression from the fix of operator-1.

## Cause

Peers had witnessed the position with its base. v0.2.0 ignores the base, and took those witnesses for a loss.

## Fix

With the base, the node writes version 2 of the witness table, which v0.2.0 refuses.

## Cost

Such a node cannot be downgraded.

## Test

`TestOldCopyOfDirectoryStaysOpenAsSuspect` checks the version.
