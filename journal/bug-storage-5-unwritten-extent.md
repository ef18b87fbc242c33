# storage-5: a power loss on slow disks needs `log recover`

Found by the independent test of storage. After a power loss on all nodes, 9 or 10 of 10 logs reported `possible-loss`.

## Cause

On a slow disk a WAL file is only allocated. A frame's first block replaced the previous trailer, and the rest stayed in an
unwritten extent. It read as zeros, which an erasure of several frames produces too.

## Fix

Recovery asks the file system (FIEMAP) for the first unwritten extent. No completed fsync has covered it, so it proves the write
incomplete. Written zeros and holes remain suspicious.

Not built: filler ahead of each commit doubles the writes of the slowest disks, and a frame in two steps doubles their fsyncs.
`SEEK_HOLE` would also accept a hole that fsck made.

## Cost

One ioctl per scanned file at a start. A file system without FIEMAP behaves as before.

## Tests

`TestWriteThatEndsInAnUnwrittenExtentIsNoLoss`. It fails on 73651c4. The original script holds, with and without its trigger (one
run each). Its XFS and `--device` variants were not run. `TestWrittenZerosAreNotAnUnwrittenExtent` checks the kernel's answer.
