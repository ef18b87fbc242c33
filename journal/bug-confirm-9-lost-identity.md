# confirm-9: a store without its identity stopped all appends

- **Found by** an independent test, confirm-9. After the loss of `identity`, or of all objects, nothing was uploaded, so retention stopped and the disk filled after 115 of 450 appends.
- **Cause:** nothing could make a store the cluster's again.
- **Fix:** `weir backup init --yes`. If the identity or the cluster's marker is left, it puts the other. Otherwise it records a new identity, so that no node takes the former store for the backup. It refuses that while the store has an object of another cluster, or another node
  still uses the former store. Then the leaders [upload every log again](bug-backupcheck-3-marks-of-a-lost-store.md). An eviction reads its objects back, and so never relies on a lost one.
- **Rejected:** doing that without an operator. An empty store looks like a wrong URL or a missing mount, and a store without its identity like an unfinished copy.
- **Tests:** `TestBackupResumesInAStoreThatHasLostObjects`, `TestInitializationRefusesAnotherStore`.

## Open

Retention follows the committed upload marks, which no loss of objects lowers. So until `weir backup init` it removes expired records that were uploaded before the loss, and those cannot be restored.
A fix needs a leader that withholds trims from the failed check on, which a wrong URL would cause too. It was not tried. `TestRetentionKeepsRecordsWhoseObjectsAreLost` shows it.
