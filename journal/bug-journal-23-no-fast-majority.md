# journal-23: deadlines are missed while no majority is fast (open)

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
   fsyncs looked like an overload, for as long as the catch-up lasted. A disk that is degraded by its fsyncs now counts with its whole delay, up to the highest latency of any node.
2. The slow node handed over, although the quorum still needed its disk. If a transfer would fail appends, a leader now needs a quorum of followers
   with fsyncs four times as fast, or a large backlog.
3. Balancing moved leaders off that node, also while the third was dead. Leaders now report `transfer_slow`, and balancing leaves such a log alone unless it is dormant.

The fix of [journal-15](bug-journal-15-slow-fsyncs-everywhere.md) alone left 143 to 400 misses. With all, 194 of 200 runs missed nothing, and the others 1 to 8 appends.

## Failed attempts

Comparing the followers' match index with the leader's durable index left misses in 17 of 48 runs, because a quiet log is often level.
Choosing the quorum by the current fsync delay failed whenever the queue was briefly short.

## Still open

The verdict takes 0.8 s, and admission can refuse before it. Ignoring the verdict would let one slow node lengthen the queues of a whole overloaded
cluster. A hand-over at the end of the catch-up can miss too. The leader with 5% of a core was not tried again.

## Cost

Leaders stay unbalanced while no quorum has fast fsyncs. The report has a new field, which v0.2.0 ignores and never sets.

## Tests

`TestQueuedDiskDoesNotHideTheSyncLatencyOfAQuorum`, `TestDegradedLeaderStaysWhileTheQuorumNeedsAnEquallySlowDisk`, `TestBalancingWaitsWhileTransfersAreSlow`.
`TestSlowDiskDuringAnotherNodesCatchUpCausesNoLastingMisses` has the load and faults of the former expected failure, which now fails too rarely for that mark.
It allows under 100 misses. `TestQueuedDiskHidesNoSyncLatencyBeforeItsVerdict` is expected to fail.
