# copies-2: a crash during a deletion archived the stores of moved replicas

**Found by** the independent test of the recovery fixes, beside [copies-1](bug-copies-1-restart-after-a-move.md).

**Symptom.** A node was killed while it deleted moved replicas of recovered logs. It made `restore` archives of them, and its decommission waited. Nothing was lost.

**Cause.** The WAL deletes a replica before its files are removed, so the store looked like one from a lost WAL. Such a store is archived if its last record
precedes the log's last recovery. Only the survivor's node was exempt.

**Fix.** The replica's mark in the WAL outlasts its files. If it has the log's current recovery generation, no recovery follows the store.

**Cost.** The mark of an interrupted deletion stays in the WAL.

**Limit.** From the code, not reproduced: a directory that has lost a WAL still archives such a store if the catalog has been recovered. See `listUnprovenOrphans`.

**Test.** `TestCrashDuringTheDeletionOfAMovedReplicaLeavesNoArchive`.
