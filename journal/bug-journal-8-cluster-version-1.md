# journal-8: forced operations are not recorded at cluster version 1

Known from [the work on fencing](fencing.md). During an upgrade from v0.1.0, a forced deletion leaves no archive, and a recovery tells
no consumer.

## Cause

The catalog format of v0.1.0 has no field for either, and the lost nodes keep the cluster version from rising.

## Fix

Partial: an upgraded node archives the replica of each log whose deletion it learns of at its start, since the deletion may have been
forced for lack of that node. A node that kept running, cut off or not, still deletes it. The first version of this fix deleted the
replica if its archive failed once, because the next durable catalog no longer showed the removal. That save now waits for the archive.
It also missed a node that reached the others over a second after its start (trims-3, found by an independent test). The start now lasts
until the catalog's leader has answered.

A node of v0.1.0 deletes its replica whatever the others record. Refusing the operations would block the upgrade, because a
lost node is removed only after its logs are recovered or deleted. Upgraded nodes could archive every deleted log at this version, but
ordinary deletions would then free no space.

## Cost

At cluster version 1, an ordinary deletion leaves an archive on each node that was down.

## Tests

`TestUnrecordedDeletionIsArchivedByANodeThatWasDown`, `TestFailedArchiveIsRepeatedAtClusterVersion1` and
`TestNodeThatReachesTheCatalogLateArchivesADeletionAtClusterVersion1` show the fix.
`TestForcedDeletionIsRecordedAtClusterVersion1` is expected to fail.

## In v0.4.0

The case is gone: [no node of v0.1.0 runs beside this release](cluster-version.md#rolling-upgrades-from-one-release), and the cluster version
rises before any other change, even while members are lost. `TestForcedDeletionIsRecordedWhileAMemberOfAnOlderClusterIsLost` replaces the expected failure.
