# journal-29: `weir verify` passes for what it has not checked

Found by the review of the documented limits, and shown on real processes. After `weir verify` had passed, a restored node crashed and was suspect again, and a
live majority waited. The design review added that the command could pass on an outdated list of logs, and omitted the catalog.

## Cause

It checked each replica's state in memory. The node's rollback mark ends later, once all its replicas are confirmed. Without the catalog's leader it used the local copy.

## Fix

A log fails while a node of it has the mark. Without names, the command verifies the catalog too, and fails if it cannot confirm the list.

## Cost

One log that waits on a restored node fails the node's other logs, and a dead voter of the catalog fails a run without names.

## Tests

`TestVerifiedNodeIsNotSuspectAfterACrash`, `TestVerifyOfAllLogsCoversTheCatalog`.
