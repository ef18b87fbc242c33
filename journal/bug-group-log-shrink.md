# group-log-shrink: Kafka's group logs kept one replica in a cluster that had grown again

**Found by** a review of the fix that lets a cluster with group logs shrink.

**Symptom.** After a cancelled decommissioning, or one that preceded the join of a replacement, one node's failure stopped its groups.

**Cause.** A decommissioning lowered the replica count, and nothing raised it.

**Fix.** The catalog change that adds a node or cancels a decommissioning also raises the count, if that was still the one for the former size.
A rule in the controller was rejected, because it would undo an operator's choice.

**Cost.** Group logs also grow from three to five replicas. In a cluster that grew under v0.2.0, they still need `weir log update`.

**Test.** `TestGroupLogGrowsWithTheCluster`.
