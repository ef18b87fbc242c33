# restored-offset: the recovery of a restored sole replica reports a wrong offset

A lead from the independent test of the restore procedure: a complete copy reported a possible loss "from offset 0", and its consumers
were refused. The work on it found the opposite too. After the recovery of a short copy, that of a longer copy reported its end, although
the log had used the offsets in between for other records. Their consumers got no error.

## Cause

A restarted replica knows only an old commit index, and a suspect one cannot elect itself to raise it. The plan also assumed that the
survivor follows every recorded recovery.

## Fix

All durable entries of a replica that is its own only voter count as committed. The offset of a suspect survivor is at most that of each
of its recoveries that its term does not account for.

## Cost

That count errs toward a lower offset. So does a log with several replicas, whose last entries another leader may have replaced.

## Tests

`TestRestoredSoleReplicaReportsTheEndOfItsCopy`, `TestRecoveryOfALongerCopyReportsTheOffsetsThatAnEarlierRecoveryReused`.
