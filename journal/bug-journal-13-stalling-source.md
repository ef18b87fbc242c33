# journal-13: a snapshot does not converge while its source's fsyncs keep stalling

Found in a fault run, and reproduced by the independent test of flow control. With 1 s of 200 ms fsyncs in every 1.25 s, the lag
rose until retention capped it, although no disk lacked bandwidth.

## Cause

The disk scheduler blamed each stall on its window and closed it. The fast periods were too short to reopen it, and the stalls too
short to raise the baseline.

## Fix

A source's reads also start, one at a time, beside a sync that has lasted 10 ms and eight times as long as the last read. Such a
sync is not waiting in a queue with them. On a disk that lacks bandwidth, the reads are slow too, and the window still holds them.

Writes get no such exception, because a write that ends quickly can still lengthen the next sync.

## Cost

The commit after a stalled one can wait for one read.

## Tests

`TestSnapshotSourceGainsOnAppendsWhileItsFsyncsKeepStalling` and `TestSnapshotSourceKeepsTheCommitsOfBusyDiskShort`.
