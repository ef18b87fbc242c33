# stalls-1: a disk that hangs while its WAL is idle looks healthy

Found by the seeded test of progress under a lasting fault. A node's fsync had hung for seconds, and the status did not name it.

## Cause

The WAL timed only group commits. 100 ms after the last one it writes a seal, and a hang that began there blocked every later batch
while the reported fsync delay stayed low. No verdict, hand-over or repair that depends on that delay could follow.

## Fix

A seal in progress counts toward the delay, like a group commit.

## Cost

None.

## Tests

`TestHungFsyncOfASealIsVisible`. In whole clusters with 50 onsets of the hang, 7 showed the symptom without the fix and none with it.
