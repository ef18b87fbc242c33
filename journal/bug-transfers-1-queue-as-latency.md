# transfers-1: slow fsyncs outside the quorum turned an overload's busy into timeouts

Found by the independent test of the hand-over fixes, as a regression of 961cb3d. Of three nodes, one follower had fsyncs of 1 s and the other a disk
of 3 MB/s. Three bursts of 4,000 appends/s for 2 s ended with 3,262 to 7,672 timeouts in 13 runs. The commit's parent had 0 to 1,517 in 8.

## Cause

For [journal-23](bug-journal-23-no-fast-majority.md), `FindSyncLatency` counted a degraded disk with its whole delay, up to the highest latency of any node.
Admission takes that result for a delay that less load would not shorten. Here the load had made the queue, which thus raised its own limit.

## Failed attempt

The finder limited the rule to latencies of at most 500 ms. That left 423 to 2,606 timeouts in 4 runs, and the same feedback below the limit:
up to 704 timeouts with fsyncs of 400 ms, against none without the rule.

## Fix

The rule is removed, and the result is the median node's sync latency again. The original script now has 0 to 769 timeouts in 5 runs, against 4,253 in a run with the rule.

The removal alone failed `TestAppendsAfterAHandoverToSlowFollowersDoNotMiss` in 4 of 6 runs. A hung disk kept reporting its last, short fsync, which hid
the slow disk that the quorum needed. A node now counts its running fsync too, without the wait for bandwidth, as it would once that has ended.
It does so up to the highest latency that any node reports, so that admission does not grow while all disks hang.

Applying the rule only during a catch-up was not built. An overloaded follower falls behind and catches up too, so the feedback would remain.

## Cost

The first cause of journal-23 is back: 6 to 327 of its test's 1,800 appends miss. Nearly all of those get `busy`, whose outcome is certain, unlike a timeout's.

## Tests

`TestDiskQueueDoesNotCountAsSyncLatency` and `TestRunningSyncCountsUpToTheHighestReportedLatency`.
