# operator-3: `log recover` continues from a damaged store

Found by the independent test of the operator's tools. The intact replica was deleted, and reads failed for good.

## Cause

A store without a running replica counted as verified.

## Fix

The survivor's stores are verified and repaired from the other holders, with or without a running replica, before any replica is
dropped.

## Cost

The recovery reads an inherited store whole.

## Tests

`TestRecoveryRepairsAnInheritedStore`.
