# restores-3: two restores of one copy assigned the same node IDs and replica IDs

**Found by** the independent test of restores.

**Symptom.** A disk from the first restore returned. All nodes then served its records in place of acknowledged ones, or the log stopped as diverged.

**Cause.** Only log IDs depended on the recovery's nonce. With the same replica ID and term, nothing told the two histories apart.

**Fix.** The nonce also shifts node IDs and replica generations. Node IDs index slices, so they get only 2,048 starts, and a node gives up an ID that the catalog has
for another disk. The survivor keeps its replica ID, so it is [archived if its recovery was undone](bug-removals-1-undone-recovery.md).

**Cost.** A recovery of the catalog skips up to 2 million of a log's 4 billion generations. Two replicas on the same node ID still get the same generation with a
chance of 1 in 131,072, in which case only the last rule separates them.

**Tests.** `TestDiskFromAnEarlierRestoreOfTheSameCopyIsArchived`, `TestRecoveriesOfOneCopyAssignDifferentIDs`, `TestNodeGivesUpAnIDThatBelongsToAnotherDisk`.
