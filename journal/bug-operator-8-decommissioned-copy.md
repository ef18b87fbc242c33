# operator-8: a decommissioning abandons a log's only copy

Found by the independent test of the operator's tools. The node had lost its WAL and joined again.

## Cause

Only the replicas of the node's present ID counted.

## Fix

The command refuses such a node, and the controller keeps one that has archives or may have inherited a store.

## Cost

The log must be recovered or deleted first.

## Tests

`TestNodeWithAnInheritedOnlyCopyIsNotDecommissioned`, `TestDecommissioningWaitsForAnOnlyCopyThatIsInheritedMeanwhile`.
