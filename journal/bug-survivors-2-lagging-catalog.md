# survivors-2: a catalog from a lagging node archives a log's only replica (open)

**Found by** the independent test of the fix of [removals-1 and removals-2](bug-removals-1-undone-recovery.md), whose cost it is.

**Symptom.** A log with one replica is recovered while a node is down. The catalog is then recovered from that node while the survivor is down.
The survivor returns and archives its replica with all its records, so the log can only be deleted. Before that fix it kept serving.

**Cause.** `isOtherSurvivor` archives the survivor of each recovery that the present history lacks, even if the log has no other replica.

**Why it is open.** No fix was built. The present history does not know which offsets the undone recovery has used again, so it could not tell consumers.
An earlier rule that spared a restored sole replica gave wrong reads (removals-2).

**Test.** `TestSoleReplicaSurvivesACatalogThatLacksItsRecovery` is expected to fail.
