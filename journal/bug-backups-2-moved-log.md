# backups-2: a restore deletes a log that moved between two copies

Found by the independent test of the restore procedure. The source's copy had the records, the target's had none, and the newest catalog named the target.

## Cause

A finished move was taken as proof that the target has the records.

## Fix

A suspect directory deletes no moved replica until the catalog's leader has answered. If the catalog is recovered first, its new history archives the replica. After that, a
suspect replica is deleted only if its log has a leader and has had no recovery since the copy. Otherwise it is archived.

The first fix archived only a replica that was the sole voter in the restored catalog. A second independent test (copies-1) lost a
log that was moving or shrinking at the copy, and a log of three whose targets were all copies was lost too.

A review of that fix found two more cases, in which the store was deleted as one without a replica:

- The node had a new ID since the copy. It gave up the old one, with its WAL, while the decision was deferred. It now decides first.
- The copy had no usable WAL. Such a store now stays until its log has a leader, and is archived if a recovery comes first.
  A node that was down during the recovery compares its time, recorded from cluster version 3 on, with that of the store's last record.

## Cost

More archives. The log itself continues from the target's copy. A log that is between two leaders at the check leaves a needless archive.

## Tests

`TestRestoreArchivesASoleReplicaThatMovedBetweenTheCopies`, `TestRestoreArchivesALogWhoseReplicasAllMovedBetweenTheCopies`,
`TestRestoreArchivesMovedReplicasOnlyIfAllTargetsAreCopies`, `TestRestoreArchivesAReplicaWhoseLogMovedBackAsASoleReplica`,
`TestRestoreArchivesAMovedReplicaOfARemovedNode`, `TestRestoreWithoutAWALKeepsAMovedStoreUntilItsLogIsIntact`.
