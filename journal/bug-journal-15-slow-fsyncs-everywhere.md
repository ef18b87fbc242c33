# journal-15: a hand-over misses deadlines when all fsyncs are slow (open)

Known from [the runs on 60 machines](health.md), where leaders flapped with 200 ms fsyncs everywhere.

## Reproduction

In virtual time, slow fsyncs alone moved no leader and missed no append: five nodes for 30 s, also with a drain or a new node. A drained
node then keeps its leaders. Moving the *leader's* replica does miss: in 10 of 40 runs at 200 ms, and in all 40 at 300 and at 400 ms,
with 139 to 1,311 of 2,000 appends. Moving a follower's replica missed none in 18 runs.

## Cause

By reading, a leader that a move removes hands over whatever the fsync delay. That takes about four fsyncs, but `TransferTimeout` (500 ms)
and `ElectionTimeout` (300 ms) are fixed. The elections on a node without a fault, in [the overload runs](admission-parts.md), stay unexplained.

## Fix

None was tried. Timeouts that follow the fsync delay would change the rules of every election.

## Tests

`TestMovingALeaderOnEquallySlowDisksMissesNoAppend` is expected to fail. It requires that nothing is lost. One run in CI missed
no append, so the bug now counts as fixed only if six runs in a row miss none.
