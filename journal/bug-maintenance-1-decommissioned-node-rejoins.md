# maintenance-1: a decommissioned node evicts its successor

Found by the independent test of the operator's tools. In 3 of 3 runs, an old machine that still ran took its name back from a new
one that was restarting.

## Cause

A removed node ID whose name is in use counted as lost state, also after a decommissioning, and the join replaced an owner that
missed one call.

## Fix

A join names the directory's former disk IDs. If the catalog has none of them, it cannot replace an owner at another address. A node
in that state stays idle, or exits if it has lost its WAL. Recording the decommissioning in the directory would have missed a node
that was down at the time.

## Cost

A volume whose replicas were all rebuilt, and which returns at another address than its stand-in, waits until the stand-in is
decommissioned. Its archives are not reported meanwhile.

## Tests

`TestDecommissionedNodeLeavesItsNameToANewMachine`.
