# audit-4: a snapshot needs twice the retention

Found by the test of histories. A node that was down for one retention filled its disk with the snapshot, and never recovered.

## Cause

The receiver kept its applied records, although they had all expired, until the snapshot was installed.

## Fix

Each pull already named the source's first offset. The receiver now treats it as a committed trim, with the mechanism of
[journal-12](bug-journal-12-retention-on-a-full-disk.md): it writes its checkpoint again with a later start, and removes the segments
before that. It keeps:

- everything if the source is of another history. No hash links two streams across a gap, so the source must be at a later entry
  of the same generation of terms, and its configuration must contain this replica;
- everything of a log without a retention. The catalog and the groups' offsets are trimmed because later records supersede the earlier
  ones, so a lagging replica's may be the best that a forced recovery finds.

The first fix also kept the segments from the checkpoint's oldest live key, because a leader may still send the entries in place of a
snapshot, and their outcomes depend on those keys. With a key in every segment, real processes stalled as before. The receiver now
writes these keys to a `.keys` file before it writes the checkpoint. The checkpoint's format is unchanged: it needs the file if its first key
offset precedes its start. A missing, damaged or outdated file stops the replica like any other unreadable key. The file ends with the
snapshot, or with the first checkpoint that needs none of its keys.

A forced recovery may choose such a replica, which lacks the trim's entry. A leader whose records begin after its state's first offset
therefore [proposes that trim again](bug-expiry-1-partial-trim.md). No trim passes a live key, and no snapshot has the keys of
removed records, so new replicas would wait for one window. The leader first proposes `CommandExpireKeys` for those keys. That keeps the
promised window, because the lost trim had passed them.

## Failed attempts

Replacing the replica by an empty one would drop its vote and its unexpired records. A failing test was blamed on keys that only a
checkpoint could expire, and checkpoints were allowed beside unwritten imports. That was undone: the test had found a reused file.

Two designs for the keys were rejected without a build. In the checkpoint, up to 96 MiB of them would make the WAL of all logs wait on a
nearly full disk. Dropping them would stop a healthy voter at every restart during its snapshot.

## Cost

One WAL write for each pull that removes segments, and one synced file of 36 bytes per key if they have live keys. While the disk has no
room for that file, those segments stay and each pull tries again. All records stay if the cluster version is below 3. Payload version 3
has one more command.

## Tests

`TestSnapshotFreesExpiredRecordsBeforeItNeedsSpace`, `TestRecoveryFromAReplicaThatFreedExpiredRecordsGetsNewReplicas` and
`TestSourceTrimRemovesOnlyExpiredSegmentsOfTheSameHistory`. `TestSnapshotKeepsTheAppliedRecordsOfALogWithoutARetention` checks that limit.
For the keys: `TestSourceTrimRemovesRecordsWhoseKeysExpiredDuringTheOutage`, `TestSnapshotFreesExpiredRecordsWithLiveKeys`,
`TestKeysOfRemovedSegmentsSurviveEveryPowerLoss`, `TestUnusableKeyFileIsDamage`, `TestSegmentsWithLiveKeysStayUntilTheKeyFileFits` and
`TestRecoveryFromAReplicaThatFreedRecordsWithLiveKeysExpiresThem`.
