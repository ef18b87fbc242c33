# copies-2: `log recover --possible-loss` omitted a log that shrank after the copy

Found by the second independent test of the restore procedure. The log had no leader, and the status gave no advice.

## Cause

The status took the number of voters from the restored replica's configuration, so the sole replica was no majority of three.

## Fix

That number is limited to the replicas that the catalog lists. It costs nothing.

## Test

`TestRestoredReplicaOfAShrunkLogWaitsForAnOperator`.
