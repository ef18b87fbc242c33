# upgrades-4: a concurrent deletion fails `weir verify` and `weir status`

Found by the independent test of upgrades and everyday operations.
Both reported the deleted log as unavailable.

## Cause

They judged the answers of the nodes by the catalog of the start of the call.

## Fix

Both leave out a log whose deletion has begun since. `weir verify NAME` reports the deletion.

The original script still saw 3 of 1,322 status calls fail. The one that was traced fell within a `weir log create`, whose log had no leader
yet. That report is true, and stays.

## Cost

None.

## Tests

`TestConcurrentDeletionFailsNeitherStatusNorVerify`.
