# audit-4: a snapshot needs twice the retention (partly open)

Found by the tester of histories. A node that was down for one retention filled its disk with the snapshot, and never recovered.

## Cause

The receiver kept its applied records, although they had all expired, until the snapshot was installed.

## Fix

Each pull already named the source's first offset. The receiver now treats it as a committed trim, with the mechanism of
[journal-12](bug-journal-12-retention-on-a-full-disk.md): it writes its checkpoint again with a later start, and removes the segments
before that. It keeps:

- everything if the source is of another history. No hash links two streams across a gap, so the source must be at a later entry
  of the same generation of terms, and its configuration must contain this replica;
- everything of a log without a retention. The catalog and the groups' offsets are trimmed because later records supersede the earlier
  ones, so a lagging replica's may be the best that a forced recovery finds;
- the segments from its checkpoint's oldest live key, because a leader may still send it the entries in place of a snapshot.

A forced recovery may choose such a replica, which lacks the trim's entry. A leader whose records begin after its state's first offset
therefore [proposes that trim again](bug-expiry-1-partial-trim.md).

## Failed attempts

Replacing the replica by an empty one would drop its vote and its unexpired records. A failing test was blamed on keys that only a
checkpoint could expire, and checkpoints were allowed beside unwritten imports. That was undone: the test had found a reused file.

## Cost

One WAL write for each pull that removes segments. The records of one idempotency window stay beside the snapshot, and all do if the
cluster version is below 3.

## Tests

`TestSnapshotFreesExpiredRecordsBeforeItNeedsSpace`, `TestRecoveryFromAReplicaThatFreedExpiredRecordsGetsNewReplicas` and
`TestSourceTrimRemovesOnlyExpiredSegmentsOfTheSameHistory`. `TestSnapshotKeepsTheAppliedRecordsOfALogWithoutARetention` checks that limit.
`TestSourceTrimRemovesRecordsWhoseKeysExpiredDuringTheOutage` is expected to fail: its fix must store the keys outside the segments.
