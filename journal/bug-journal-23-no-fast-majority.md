# journal-23: deadlines are missed while no majority is fast (partly open)

The first cause was fixed later: see [needed-replicas.md](needed-replicas.md#admission-beside-a-needed-disk).

Known from the work on [health](health.md), [Kafka deadlines](kafka-deadlines.md) and [overload](overload.md).

## Reproduction

In virtual time, one of three nodes was away for 6 s and caught up on a disk of 6 MB/s. A second node's fsyncs became slow 300 ms after
its return. Misses of 4,200 appends, in one run each:

| The first node | Fsyncs of 1 ms | 200 ms | 400 ms |
|---|---|---|---|
| Restarted | 0 | 76 | 705 |
| Thawed | 0 | 60 | 83 |
| Stayed dead | 0 | 42 | 0 |

The test has a catch-up at 1 MB/s and fsyncs of 400 ms. It missed 272 to 363 of 1,800 appends in 16 runs, and 0 to 73 if the node stayed dead.
A thawed node's catch-up alone missed nothing. A leader with 5% of a core was not tried, because computation takes no virtual time.

## Causes and fixes

1. Admission took the median node's sync latency for that of a quorum. The disk that catches up has a low latency and a long queue, so the slow
   fsyncs looked like an overload, for as long as the catch-up lasted. Its fix was undone; see below.
2. The slow node handed over, although the quorum still needed its disk. If a transfer would fail appends, a leader now needs a quorum of followers
   with fsyncs four times as fast, or a large backlog.
3. Balancing moved leaders off that node, also while the third was dead. Leaders now report `transfer_slow`, and balancing leaves such a log alone unless it is dormant.

The fix of [journal-15](bug-journal-15-slow-fsyncs-everywhere.md) alone left 143 to 400 misses. With all three fixes, 194 of 200 runs missed nothing, and the others 1 to 8 appends.
Without the first, each of 30 runs misses 6 to 327.

## Failed attempts

In 961cb3d, a disk that was degraded by its fsyncs counted with its whole delay, up to the highest latency of any node. That
[turned an overload's `busy` into timeouts](bug-transfers-1-queue-as-latency.md), and was undone.

Comparing the followers' match index with the leader's durable index left misses in 17 of 48 runs, because a quiet log is often level.
Choosing the quorum by the current fsync delay failed whenever the queue was briefly short.

## Still open

The first cause. A fix must tell a queue that less load would shorten from one that it would not, and the health reports do not.
A hand-over at the end of the catch-up can miss too. The leader with 5% of a core was not tried again.

## Cost

Leaders stay unbalanced while no quorum has fast fsyncs. The report has a new field, which v0.2.0 ignores and never sets.

## Tests

`TestDegradedLeaderStaysWhileTheQuorumNeedsAnEquallySlowDisk` and `TestBalancingWaitsWhileTransfersAreSlow`.
`TestSlowDiskDuringAnotherNodesCatchUpMissesNoAppend` is expected to fail. It requires that nothing is lost. 961cb3d had replaced it with a test
that allowed under 100 misses, which passed in 4, 9 and 10 of 10 runs without the first, second and third fix.
