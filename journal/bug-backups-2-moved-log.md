# backups-2: a restore deletes a log that moved between two copies

Found by the independent test of the restore procedure. The source's copy had the records, the target's had none, and the newest catalog named the target.

## Cause

A finished move was taken as proof that the target has the records.

## Fix

A suspect directory deletes no moved replica until the catalog's leader has answered. If the catalog is recovered first, its new history archives the replica. A moved
sole replica is archived in any case.

## Cost

More archives. The log itself continues from the target's copy. If the catalog keeps its majority, a replica of a larger log is still deleted, although all targets may be older copies.

## Tests

`TestRestoreArchivesASoleReplicaThatMovedBetweenTheCopies`, `TestRestoreArchivesALogWhoseReplicasAllMovedBetweenTheCopies`.
