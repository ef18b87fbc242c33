# backups-3: a recovered log waits again after a restart

Found by the independent test of the restore procedure. One log that was left waiting stopped the catalog and all others at the next restart.

## Cause

The rollback mark covered the whole node until its last replica was confirmed.

## Fix

The mark's value lists the confirmed replicas. New evidence of a rollback overwrites that value, so a restored copy has no exceptions.

## Cost

A WAL write whenever more replicas are confirmed.

## Test

`TestRecoveredLogSurvivesARestartWhileAnotherWaits`.
