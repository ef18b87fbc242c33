# confirm-9: a store without its identity stopped all appends

- **Found by** an independent test, confirm-9. After the loss of `identity`, or of all objects, nothing was uploaded, so retention stopped and the disk filled after 115 of 450 appends.
- **Cause:** nothing could make a store the cluster's again.
- **Fix:** `weir backup init --yes`. If the identity or the cluster's marker is left, it puts the other. Otherwise it records a new identity, so that no node takes the former store for the backup. It refuses that while the store has an object of another cluster, or another node
  still uses the former store. Then the leaders [upload every log again](bug-backupcheck-3-marks-of-a-lost-store.md). An eviction reads its objects back, and so never relies on a lost one.
- **Rejected:** doing that without an operator. An empty store looks like a wrong URL or a missing mount, and a store without its identity like an unfinished copy.
- **Tests:** `TestBackupResumesInAStoreThatHasLostObjects`, `TestInitializationRefusesAnotherStore`.

## Retention before the initialisation

Retention follows the committed upload marks, which no loss of objects lowers. So until `weir backup init` it removed expired records whose objects were lost.
A leader now withholds trims from a check that finds no store, another identity or no marker, until one finds the right store. It also does so before the first check of its process, for a minute at most.
A wrong URL therefore stops retention at once, and after a restart an idle log's retention can be 10 s late. `TestRetentionKeepsRecordsWhoseObjectsAreLost` shows the fix.

## Open

Retention goes on until the loss is noticed: for up to a minute, until the audit if the identity is left, and after a restart whose first check gets no answer.
After `weir backup init`, a check may also pass just before the node's replicas have `NeedsReupload`. A fix needs a read of the objects before each trim, as for an eviction, and then an outage of the store would stop all retention.
`TestRetentionKeepsRecordsWhoseLossIsUnnoticed` shows the first case.
