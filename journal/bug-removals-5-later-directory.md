# removals-5: another directory of a survivor's node joined the recovered log

**Found by** the independent test of the fix of [restores-3](bug-restores-3-repeated-ids.md). It mirrors [removals-1](bug-removals-1-undone-recovery.md).

**Symptom.** After the restore of a cluster, the survivor's node got back a later directory. The log stopped as diverged, or 30 acknowledged records of that
directory were overwritten without an archive.

**Cause.** That directory has the survivor's replica ID, and other entries from the recovery's offset on.

**Failed attempts.** The first fix inferred a missed recovery from the node's copy of the catalog. That needed a recovery of the catalog too, and took the
[true survivor of an interrupted recovery](bug-survivors-1-interrupted-recovery.md) for another directory. Archiving always emptied the log in a second
restore of the same copies beside a current node (removals-7), so a suspect replica stays while its log has no leader.

**Fix.** A directory needs proof that it is the survivor.

- `PrepareRecovery` writes the recovery's nonce to the survivor's WAL before the recovery commits. A replica with the survivor's ID and without that nonce
  archives all its records, also if it has since moved away or been dropped. The catalog's own survivor is told by its term.
- A replica can meet its log before its node has the catalog, and cluster version 2 has no nonce. So a Raft member with entries ignores a higher term
  generation: a recovery removes all other members, so only another copy of the survivor can get such a message. Its node archives it once a leader that
  the catalog lists has called. It abstains from elections: a first version was silent, and restarted voters waited for it forever.
- A forced term has at least the log's count of recoveries as its generation. Two recoveries of one copy used to reach the same one.
- Digests are compared only within one term generation. Otherwise that replica stopped the healthy log as diverged.
- A replica that moved away while it was down archives its records from the offset of any recovery that it has missed. It used to delete the last copy.

**Cost.** One call and two WAL writes for each recovery. A copy that merely precedes the recovery is archived whole too.

**Limit.** Recoveries in two histories of the catalog can have one term generation. They rely on the check of the catalog, and on their different replica IDs
for all replicas but the survivor.

**Tests.** `TestLaterDirectoryOfASurvivorIsArchivedInTheSameCatalogHistory`, `test/virtual/fencing/other_directory_test.go`,
`TestOtherCopyOfAForcedReplicaKeepsItsEntries`, `TestLaterDirectoryOfARestoredSurvivorIsArchived`,
`TestSurvivorThatHasNotSavedTheRecoveredCatalogIsNotArchived`, `TestSecondRestoreBesideACurrentNodeKeepsTheSurvivorsCopy`.
