# storage-1: damage in expired records blocks repairs

Found by the independent test of storage. Retained records stayed unreadable beside two intact replicas.

## Cause

The scrub ended at the first range that no peer had.

## Fix

It verifies the retained frames, and continues after damage that it cannot repair.

## Cost

None known.

## Tests

`TestScrubContinuesAfterDamageThatNoSourceHas`.
