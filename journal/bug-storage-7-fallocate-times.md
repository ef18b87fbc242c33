# storage-7: a kill on Btrfs looks like a restore

Found by the independent test of storage. After SIGKILL, a node reported that another program had changed a WAL file.

## Cause

Btrfs's fallocate sets the change time after the modification time, and the stamp accepted only equal times.

## Fix

The times of a file whose first block is unwritten are no evidence. A restore that empties a used segment still shows in the end
marker.

## Cost

One read of 4 KiB per such file at a start.

## Tests

`TestChangeTimeOfAnUnwrittenSegmentIsNoEvidence`. It fails on 73651c4. The original script holds, with and without its trigger
(one run each).
