# unchecked-drop, inherited-drop: stores were deleted without a check of their objects

- **Found by** a review of the code.
- **Symptom:** with one damaged object, records were lost when the only node that still had them returned after its replacement, or without its WAL.
- **Cause:** only a running, retiring replica and an applied store read their objects back. The removal of a replica or an orphan, and a tail for an inherited store, did not.
- **Fix:** all of them [hold the store](held-stores.md). A decommissioning waits for that, because its node is erased next.
- **Tests:** `TestReplacedReplicaChecksItsObjectsWhenItReturns`, `TestInheritedStoreChecksItsObjectsBeforeItsRemoval`, `TestDecommissioningWaitsForTheCheckOfItsObjects`.
- **Cost:** a returning node reads its former replicas' records from the store, unless the voters have them on their disks.
