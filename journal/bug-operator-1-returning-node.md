# operator-1: a returning node destroys a recovered cluster

Found by the independent test of the operator's tools. One node was restored and recovered. When the two lost nodes
started, it gave up its ID, and with it the only voter of the catalog and of each log.

## Cause

A peer's witness of a later WAL position ended the node's ID at any time, also after an operator had accepted that rollback.

## Fix

A readable WAL is never abandoned. A witness reopens the node with suspect replicas. A node with the rollback mark adds a durable base
to the position that it announces, which is above every earlier witness. So one rollback is reported once.

## Cost

A node that is proven old is no longer replaced at once: each of its logs needs every voter for one election.

## Tests

`TestLostNodesReturnToARestoredAndRecoveredSurvivor`, `TestWitnessedRollbackKeepsTheNodeID`, `TestLostNodesReturnAfterADocumentedRestore`.
`TestOldCopyOfDirectoryStaysOpenAsSuspect` replaces a test that required the abandonment.
