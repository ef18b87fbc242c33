# journal-12: a shorter retention frees nothing on a full disk (partly open)

Known from [the work on checkpoints](checkpoints.md). If the disks were full, `weir log update` reported that the replicas had not
confirmed the change, and no file was removed.

## Cause

1. A replica followed only the settings of a catalog that its node had saved, which needs space.
2. After a failed flush of any log, every apply waited for space, also that of a trim.
3. Segments are removed only after a checkpoint, which must first write the log's buffered frames.

## Fix

A replica follows the retention of the newest catalog, saved or not, as a deletion does. A leader still trims only while its retention
equals that of a majority's catalogs, and a change is still confirmed only once it is saved. Entries that store no record are applied
without waiting for space.

The third cause is open, and no fix was tried. A node refuses appends below 64 MiB and then writes its buffers, so it takes another
program that fills the disk within seconds. A trim then also waits behind the appends that cannot be applied. Removing segments before
the checkpoint would leave, after a crash, a checkpoint whose records and idempotency keys are missing. Deleting the log works.

## Cost

None.

## Tests

`TestLoweredRetentionFreesAFullDisk`, `TestRevertedRetentionRemovesNothingOnAFullDisk` and
`TestTrimRemovesSegmentsWhileAnotherLogCannotFlush`. `TestLoweredRetentionFreesAFullDiskWithBufferedRecords` is expected to fail. It
requires the removal once there is space.
