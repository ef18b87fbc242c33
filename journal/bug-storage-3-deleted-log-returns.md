# storage-3: on full disks, a deleted log returns after a restart

Found by the independent test of storage. It acknowledged appends that then vanished.

## Cause

Replicas were erased for a catalog that could not be saved.

## Fix

A mark in the WAL, which has reserved space, keeps the replica from starting and confirms the deletion.

## Cost

A new WAL value.

## Tests

`TestDeletionIsDurableWhileTheCatalogCannotBeSaved`, which was not seen failing without the fix. The original script holds.
