# history-2: a move to a hung disk blocks later repairs

Found by the independent check of client histories. A dead replica was never replaced while a move waited for its destination.

## Cause

The controller replaced stalled replicas only in logs that were not moving, and the destination still answered probes.

## Fix

A stalled learner is replaced during a move too.

## Cost

None.

## Tests

`TestMoveToAHungDiskDoesNotBlockALaterRepair`.
