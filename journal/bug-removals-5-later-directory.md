# removals-5: another directory of a survivor's node joined the recovered log (open)

**Found by** the independent test of the fix of [restores-3](bug-restores-3-repeated-ids.md). It mirrors [removals-1](bug-removals-1-undone-recovery.md).

**Symptom.** After the restore of a cluster, the survivor's node got back a later directory. The log stopped as diverged, or 30 acknowledged records of that
directory were overwritten without an archive.

**Cause.** That directory has the survivor's replica ID, and other entries from the recovery's offset on.

**Fix.** A node archives a replica that the new history names as the survivor of a recovery that this directory has not seen. So that the true survivor never
meets that rule, a recovery commits only after its node has saved the recovered catalog. The catalog's own survivor is told by its term.

**Failed attempt.** Archiving always emptied the log in a second restore of the same copies beside a current node (removals-7). A suspect replica
is now archived only if its log has a leader. Without one it stays, and can still diverge from replicas that return later.

**Cost.** One call for each recovery after that of the catalog. A copy that merely precedes the recovery is archived whole too.

**Still open.** The rule covers no recovery of a log without one of the catalog. The later records then end in no archive. No fix was built.

**Tests.** `TestLaterDirectoryOfARestoredSurvivorIsArchived`, `TestSurvivorThatHasNotSavedTheRecoveredCatalogIsNotArchived`,
`TestSecondRestoreBesideACurrentNodeKeepsTheSurvivorsCopy`.
`TestLaterDirectoryOfASurvivorIsArchivedInTheSameCatalogHistory` is expected to fail.
