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

## Cause

Every quorum needs the slow disk or a replica that is behind. A dead node is better than a restarted one, so the catch-up itself or a
hand-over adds to the wait. Which of them was not established.

## Fix

None was tried.

## Tests

`TestSlowDiskDuringAnotherNodesCatchUpMissesNoAppend` is expected to fail. It requires that nothing is lost.
