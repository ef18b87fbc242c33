# removals-1, removals-2: the survivor of an undone recovery served its records (partly open)

**Found by** the independent test of the fix of [restores-3](bug-restores-3-repeated-ids.md). Both bugs were older than that fix.

**Symptom.** The survivor returned to a later history of the catalog that had never recovered the log. All nodes then served its records in place of
20 acknowledged ones (removals-1). A sole replica from another restore was recovered at offset 40, although offsets 10 to 29 had changed (removals-2).

**Cause.** The survivor keeps its replica ID, so both histories list it.

**Failed attempt.** The first rule archived it only if both histories had recovered the log, and spared a restored sole replica, to keep such logs recoverable.

**Fix.** A replica is archived whenever the replaced history has a recovery of its log that the present one lacks.

**Cost.** If that was the log's last replica, the log must be deleted with `--force`, and its records published again from the archive.

**Open.** The rule needs the node's copy of the replaced catalog, so the loss remains without its `catalog` files. Comparing the replica's term with the
log's recoveries was not tried. `TestSurvivorOfAnUndoneRecoveryIsArchivedWithoutItsCatalog` is expected to fail.

**Tests.** `TestSurvivorOfAnUndoneRecoveryIsArchived`, `TestSoleReplicaFromAnEarlierRestoreOfTheSameCopyIsArchived`.
