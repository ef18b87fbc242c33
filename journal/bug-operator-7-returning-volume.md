# operator-7: a returning volume deletes a log's only copy

Found by the independent test of the operator's tools. The node had lost its WAL, and had then run once without its volume.

## Cause

The store belonged to a node ID that had left the catalog, whose directory was removed.

## Fix

A node inherits from its newest former directory, and never removes one that has a store. A store whose removal the catalog does
not prove is archived.

## Cost

More archives to delete.

## Tests

`TestReturningVolumeKeepsItsInheritedStore`, `TestInheritedStoreOfAForceDeletedLogIsArchived`.
