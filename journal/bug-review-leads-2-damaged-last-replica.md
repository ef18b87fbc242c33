# review-leads-2: `--replicas 1` keeps a damaged replica

Found by the independent test of the design review's leads. The intact replicas were deleted.

## Cause

A move proved a configuration, not readable records.

## Fix

The leader verifies and repairs its records before it becomes the only voter.

## Cost

The reduction reads the whole log.

## Tests

`TestLastReplicaIsRepairedBeforeTheOthersAreDeleted`.
