# upgrades-6: a restored node archives an intact log whose replica has left and returned

Found by the independent test of upgrades and everyday operations.
The status reported records "in no log" that the log had.

## Cause

The new replica needs the old one gone before the catalog's leader has answered, so the node archived it without a check.

## Fix

The node checks the log for up to 1.5 s. It does not count itself as the leader.

## Cost

The start of such a node takes that much longer if the catalog is unavailable. A log without another leader at that moment is still archived.

## Tests

`TestRestoreArchivesNoReplicaOfAnIntactLogThatMovedBack`.
