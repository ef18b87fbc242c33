# storage-1: damage in expired records blocks repairs

Found by the independent test of storage. Retained records stayed unreadable beside two intact replicas.

## Cause

The scrub ended at the first range that no peer had.

## Fix

Partial: the original script still fails, because damage that begins in expired records is not repaired.
The scrub now verifies the retained frames, and continues after damage that it cannot repair.

## Cost

None known.

## Tests

`TestScrubContinuesAfterDamageThatNoSourceHas`.
