# survivors-2: a catalog from a lagging node archives a log's only replica

**Found by** the independent test of the fix of [removals-1 and removals-2](bug-removals-1-undone-recovery.md), whose cost it is.

**Symptom.** A log with one replica is recovered while a node is down. The catalog is then recovered from that node while the survivor is down.
The survivor returns and archives its replica with all its records, so the log can only be deleted. Before that fix it kept serving.

**Cause.** A node archived the survivor of each recovery that the present history lacks, even if the log had no other replica.

**Failed attempt.** An earlier rule that spared a restored sole replica gave wrong reads (removals-2): the present history does not know which offsets the
undone recovery has used again.

**Fix.** The node durably marks the replica as diverged. It serves nothing until `log recover`, which needs no `--from` for a single replica. That recovery
keeps all records and has offset 0, so every consumer is told.

**Cost.** Consumers start again from the first record. If the present history has recovered the log from another directory too, the replica is still
archived, because that directory has the log's records.

**Tests.** `TestSoleReplicaSurvivesACatalogThatLacksItsRecovery`, `TestLaterDirectoryOfASoleReplicaWaitsForARecovery`.
