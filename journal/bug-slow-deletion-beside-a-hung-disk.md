# slow-deletion: a deletion timed out beside a hung disk

**Found by** the independent history check, once, and then reproduced in virtual time.

**Symptom.** A call with a timeout of 5 s failed, and left the log marked as deleting. It served nothing, and its name was not free.

**Cause.** After the mark, the deletion waited for every reachable replica. A node with a hung disk is reachable and never confirms.

**Fix.** The wait ends once the unconfirmed replicas have no quorum, which was already the condition for success.

**Cost.** None. As after every change, the call still waits up to 2 s for all nodes, but the name is free by then.

**Test.** `TestDeletionDoesNotWaitForAMinorityWithAHungDisk`.
