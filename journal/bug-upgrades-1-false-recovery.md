# upgrades-1: a shrink after a restore is recorded as a recovery of the catalog

Found by the independent test of upgrades and everyday operations.
The leaving node archived replicas that had moved, and its decommissioning hung.

## Cause

A sole voter in a forced term counted as the survivor of a recovery, although every later term stays forced.

## Fix

A sole voter that the catalog names, in the term generation of the last recovery, records none. The opposite mistake existed too: a
survivor that was restored again reached the same generation, and its second recovery was not recorded. The node now remembers which
history it was told to end.

## Cost

That memory does not outlast a crash between the forced term and its record, in which case only the term counts.
A recovery at cluster version 1 needed [another fix](bug-unrecorded-recovery-and-shrink.md).

## Tests

`TestShrinkAfterARecoveryIsNoRecovery`, `TestRecoveryOfARestoredSurvivorIsRecordedAgain`.
