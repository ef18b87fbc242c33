# journal-12: a shorter retention frees nothing on a full disk (open)

Known from [the work on checkpoints](checkpoints.md). If the disks are full, `weir log update` reports that the replicas have not
confirmed the change.

## Cause

A replica follows only the settings of a catalog that its node has saved. Segments are then removed only after a checkpoint, which must
first write the log's buffered frames. Both need space.

## Fix

None was tried. Removing segments before the checkpoint would leave, after a crash, a checkpoint whose records and idempotency keys
are missing. Deleting a log works on a full disk.

## Cost

None.

## Tests

`TestLoweredRetentionFreesAFullDisk` is expected to fail. It requires the removal once there is space.
