# review-leads-5: a majority that returns during `log delete --force` archives nothing

Found by the independent test of the design review's leads. Its acknowledged records were deleted.

## Cause

It saw the deletion before the tombstone.

## Fix

That of [operator-12](bug-operator-12-interrupted-deletion.md).

## Cost

The same.

## Tests

`TestInterruptedForcedDeletionFinishesAndArchives`.
