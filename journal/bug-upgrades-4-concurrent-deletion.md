# upgrades-4: a concurrent deletion fails `weir verify` and `weir status`

Found by the independent test of upgrades and everyday operations.
Both reported the deleted log as unavailable.

## Cause

They judged the answers of the nodes by the catalog of the start of the call.

## Fix

Both leave out a log whose deletion has begun since. `weir verify NAME` reports the deletion.

## Cost

None.

## Tests

`TestConcurrentDeletionFailsNeitherStatusNorVerify`.
