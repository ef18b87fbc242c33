# journal-26: a write error can be lost with over 8,192 open files

Known from [the work on the store](store.md). It was never seen on a real disk.

## Cause

The store closes its least recently used handle. Linux reports a failed writeback to a later handle only while the inode stays in memory.
That concerns repairs, and all writes on a file system that ignores `O_DIRECT`.

## Fix

A displaced handle that has written frames writes its dirty pages before it closes, and the segment's next sync returns its error.

## Cost

One `sync_file_range` per such handle, which waits for the disk only where writes are buffered.

## Tests

`TestSyncReportsWritebackErrorOfADisplacedHandle`.
