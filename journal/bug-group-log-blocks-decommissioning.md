# A group log blocked the decommissioning of a fifth node

**Found by** an independent test, as a lead, and reproduced by the test below.

**Symptom.** A Kafka group first used while the cluster had five nodes, as during the replacement of one of four, got a log with five replicas.
`weir node decommission` then answered "add a node first". The same held for a third node.

**Cause.** The check took a count that the cluster's size had chosen for the operator's requirement.

**Fix.** The change that starts a decommissioning also lowers such a log to the catalog's count for the remaining nodes. A limit of three replicas was
rejected: groups would then stop at two failures that topics with five replicas survive.

**Cost.** Cancelling the decommissioning does not raise the count again. `weir log update` does.

**Test.** `TestGroupLogShrinksWithTheCluster`.
