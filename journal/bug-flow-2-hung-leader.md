# flow-2: a leader with a hung disk stays while a follower needs its WAL

Found by the independent test of flow control. A follower restarted while the leader's disk hung, and 10 of 30 logs committed
nothing for as long as that lasted.

## Cause

The follower lacked entries that the leader could only read from its WAL. The leader therefore did not count it toward the quorum
that a hand-over needs.

## Fix

A degraded leader that has completed nothing for a second steps down, if its followers on healthy nodes form a quorum. They then
hold an ordinary election.

Counting that follower for a hand-over is not enough: a transfer waits until the last entry commits, which needs the same read.

## Cost

Such a log has no leader for one election, and its pending appends time out unless the client retries them.

## Tests

`TestHungLeaderIsReplacedWhileAFollowerNeedsItsWAL`.
