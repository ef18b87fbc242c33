# review-leads-5: a majority that returns during `log delete --force` archives nothing

Found by the independent test of the design review's leads. Its acknowledged records were deleted.

## Cause

It saw the deletion before the tombstone.

## Fix

Every forced deletion has its tombstone in the first change.

The first attempt, that of [operator-12](bug-operator-12-interrupted-deletion.md), wrote it only if the probe missed a majority. A
majority that returned within the probe's second still got an ordinary deletion.

## Cost

`--force` leaves archives even if every replica is reachable. It could then no longer free a full disk, so it is refused there if an
ordinary deletion would succeed (`TestNeedlessForceIsRefusedOnAFullDisk`).

## Tests

`TestInterruptedForcedDeletionFinishesAndArchives`, `TestForcedDeletionArchivesAMajorityThatReturnsBeforeItsProbe`.
