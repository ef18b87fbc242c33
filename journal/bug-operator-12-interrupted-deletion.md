# operator-12: an interrupted `log delete --force` never finishes

Found by the independent test of the operator's tools. The returning majority then archived nothing.

## Cause

Only the second of two catalog changes recorded `--force`.

## Fix

The first change includes the tombstone.

## Cost

Reachable replicas now archive their records too, so two existing tests of forced deletions expect one more archive.

## Tests

`TestInterruptedForcedDeletionFinishesAndArchives`.
