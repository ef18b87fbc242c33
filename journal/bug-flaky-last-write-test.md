# A test of an unreadable last write fails at random

`TestLogWaitsForAnOperatorIfEveryCopyOfAnAppendMayBeLost/three_replicas` failed once. Its output was not kept. It did not
recur in over 700 runs, but 4 of 210 runs with other seeds failed, all in the same way.

## Cause

The test was wrong. It waits 10 ms between an append and the crash, and then damages that append. A periodic WAL frame within that time
turns the fault into damage before a valid frame. The node then rightly joins again under a new ID, and the status has another cause.

## Fix

The holders' disks refuse WAL frames after that append until the crash. The times, the seed and the assertions are unchanged.
