# journal-12: a shorter retention frees nothing on a full disk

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

The third cause needs another program that fills the disk within seconds of an append. Removing segments without a checkpoint would
leave, after a crash, a checkpoint whose records and idempotency keys are missing. Three changes avoid that:

- A checkpoint that retains no record is written although the flush has failed. The buffered frames go with their segments.
- Otherwise the last durable checkpoint is written again with a later start, and the segments before that are removed. The start passes
  neither the committed trim, nor that checkpoint's end, nor its oldest live key. The replica announces the trim, so this needs no apply.
- An apply worker no longer waits in place for space, and the appends before a committed trim may use the rest of the write buffers.

A follower whose disk filled first lacks entries, and so never receives the trim. It now
[learns it from its snapshot's source](bug-audit-4-snapshot-space.md). That was first rejected, because after a forced recovery its state
would retain records that it lacks; a leader now repeats such a trim. A transfer no longer waits in place for space, and a pull without
chunks names the trim too.

## Cost

One more WAL write for each trim of a stalled log. Until a replica has applied the trim, no snapshot from it is complete, and v0.2.0 may not
open its checkpoint. The segments from that checkpoint's oldest live key, or its end, stay until the later records can be written or have
all expired.

## Tests

`TestLoweredRetentionFreesAFullDisk`, `TestRevertedRetentionRemovesNothingOnAFullDisk`, `TestTrimRemovesSegmentsWhileAnotherLogCannotFlush`,
`TestLoweredRetentionFreesAFullDiskWithBufferedRecords`, `TestLoweredRetentionFreesAFullDiskWithUnappliedRecords`,
`TestTrimRemovesSegmentsBehindRecordsThatCannotBeWritten` and `TestTrimOfAllRecordsPassesTheStalledAppendsOfManyLogs`.
`TestLoweredRetentionFreesTheFullDiskOfALaggingFollower` covers the follower.
