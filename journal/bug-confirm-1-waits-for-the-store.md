# confirm-1, scale-4: a needed replica or a move waited for the object store

These were also listed as needed-replica-needs-store and moves-need-store.

- **Found by** independent tests, confirm-1 and scale-4, and by the seeded runs.
- **Symptom:** a healthy majority took no append for 25 s per GB of a returning replica, or for a whole outage of the store. Moves did not end during one.
- **Cause:** the replica read all its records back from the store before it installed a tail that began after them, and before its release.
- **Fix:** the tail is installed and the move ends at once. The old store is [held](held-stores.md), and checked in the background.
- **Tests:** `TestNeededReplicaReturnsWhileTheStoreIsDown`, `TestMoveEndsWhileTheStoreIsDown`.
- **Cost:** until that check has passed, a read of a record whose object is damaged fails, although the held store has it.
