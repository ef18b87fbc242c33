# removals-1, removals-2: the survivor of an undone recovery served its records

**Found by** the independent test of the fix of [restores-3](bug-restores-3-repeated-ids.md). Both bugs were older than that fix.

**Symptom.** The survivor returned to a later history of the catalog that had never recovered the log. All nodes then served its records in place of
20 acknowledged ones (removals-1). A sole replica from another restore was recovered at offset 40, although offsets 10 to 29 had changed (removals-2).

**Cause.** The survivor keeps its replica ID, so both histories list it.

**Failed attempt.** The first rule archived it only if both histories had recovered the log, and spared a restored sole replica, to keep such logs recoverable.

**Fix.** A replica is archived whenever the replaced history has a recovery of its log that the present one lacks.

That rule needed the node's copy of the replaced catalog, so the loss remained without its `catalog` files. The survivor's WAL now has the generation
of its last recovery too; see [removals-5](bug-removals-5-later-directory.md). Its term cannot replace that mark, because cluster version 1 records no
recovery, so every replica of such a log would be archived.

**Cost.** A log's last replica [waits for a recovery](bug-survivors-2-lagging-catalog.md).

A recovery under v0.2.0 left no mark. That case outlived the mixed clusters of older-nodes, because it is stored, and a test with the mark cleared still lost the
record. Each start records the generation that the catalog lists, so that now stands in for a missing mark. Only a directory of v0.2.0 that loses its
`catalog` files before any later release has run on it keeps no evidence.

**Tests.** `TestSurvivorOfAnUndoneRecoveryIsArchivedWithoutItsCatalog`, `TestSurvivorOfAnUndoneRecoveryIsArchived`, `TestSoleReplicaFromAnEarlierRestoreOfTheSameCopyIsArchived`.
