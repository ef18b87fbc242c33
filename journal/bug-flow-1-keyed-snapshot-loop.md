# flow-1: a follower of a log with many idempotency keys installs snapshots forever

Found by the independent test of flow control. With 4 million live keys and 40,000 appends/s, a pause of 3 s led to a snapshot
every few seconds, and each blocked the node's event loop for 2 s.

## Cause

Every installation read all live keys and built a new table on the event loop. By then the leader had compacted past the snapshot.

## Fix

An installation reads only the keys beyond the replica's applied offset, and the replica keeps its table. It inserts 8,192 keys in
each flush and sequences nothing until the last, so neither a long first round nor a start blocks the loop.

A salvage, and a snapshot from after a forced recovery, still replace the whole table, because they can change which keys are live.

## Cost

None measured. A replica reports `recovering` until it has inserted its keys.

## Tests

`TestInstallLoadsOnlyTheKeysThatTheReplicaHasNotApplied`, `TestRestoreInsertsOnlyNewKeysInBoundedSteps` and
`TestKeysOfASnapshotAreInsertedOverSeveralFlushes`. The simulator's snapshots keep the table too.
