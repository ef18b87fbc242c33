# damage-1: a read that passes a damaged frame starts no repair

Found by the independent test of the fix of [space-2](bug-space-2-records-behind-damage.md), before that fix was released. The frame stayed
damaged until the next background pass, or until a read of its own records.

## Cause

The node learned of damage only from the errors of reads, and such a read now succeeded.

## Fix

The store reports each damaged frame that a query tries to pass, and the node schedules the log's repair. That costs what the failed read did.

## Test

`TestReadThatPassesDamageStartsItsRepair`.
