# review-leads-5: a majority that returns during `log delete --force` archives nothing

Found by the independent test of the design review's leads. Its acknowledged records were deleted.

## Cause

It saw the deletion before the tombstone.

## Fix

The bug is open: its original script still finds no archive, for a cause that is not diagnosed. The attempted fix is
that of [operator-12](bug-operator-12-interrupted-deletion.md).

## Cost

The same.

## Tests

`TestInterruptedForcedDeletionFinishesAndArchives`.
