# journal-15: a hand-over misses deadlines when all fsyncs are slow (open)

Known from [the runs on 60 machines](health.md), where leaders flapped with 200 ms fsyncs everywhere.

## Reproduction

In virtual time, slow fsyncs alone moved no leader and missed no append: five nodes for 30 s, also with a drain or a new node. A drained
node then keeps its leaders. Moving the *leader's* replica does miss: in 10 of 40 runs at 200 ms, and in all 40 at 300 and at 400 ms,
with 139 to 1,311 of 2,000 appends. Moving a follower's replica missed none in 18 runs.

## Causes

A trace of the election messages showed four. A write takes up to two fsyncs: the one in progress, and its own.

1. The transfer timed out while the successor was writing its vote. The leader proposed again, so the successor lost with a shorter log.
2. A candidacy expired before the votes were written, and each retry had the same problem until the backoff had grown.
3. An append that outwaited the hand-over got `busy`. The client shrank its window to one, and shed appends for seconds while it grew again.
4. Appends wait for six writes in sequence: the last commit, the candidate's vote, the other votes, the no-op, the client's single
   append to a new leader, and the rest of its queue.

The elections on a node without a fault, in [the overload runs](admission-parts.md), were not examined again.

## Fix of the first three

The timeouts of a transfer, of a candidacy and of a voter's grace period grow by two fsyncs of the fastest quorum, at most 2 s. A slow minority
changes none. The transfer's timeout restarts with `TimeoutNow`, and a leader that it deposes grants the same grace period as a voter. No rule
for granting or counting a vote changed. An append that outwaits a transfer gets `NOT_LEADER`.

| Misses of 2,000 | 200 ms | 300 ms | 400 ms |
|---|---|---|---|
| Timeouts alone, 8 runs each | 0 to 177 | 235 to 325 | 100 to 497 |
| With `NOT_LEADER` and the leader's grace period, 8 to 12 runs | 0 | 43 to 107 | 101 to 173 |

## Still open

The fourth cause. Six writes of 300 ms or more exceed a deadline of 2 s. Three changes would shorten the sequence, and none was built. Requesting
votes before the candidate's own is durable gives up an invariant of the core. Appends before the no-op's commit would use the followers'
reserve. A client without the single append would send its whole window to each node that it tries.

## Cost

On slow disks, a failed transfer or election is repeated up to two fsyncs later. An append whose deadline passes during a transfer ends with a
timeout instead of `busy`.

## Tests

`internal/core/raft/slow_writes_test.go` and `TestTransferThatOutlastsTheAdmissionWaitCausesNoBusy`.
`TestMovingALeaderOnEquallySlowDisksMissesNoAppend` is still expected to fail. It requires that nothing is lost.
