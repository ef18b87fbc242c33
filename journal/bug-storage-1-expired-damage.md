# storage-1: damage in expired records blocks repairs

Found by the independent test of storage. Retained records stayed unreadable beside two intact replicas.

## Cause

Replicas cut their segments at different positions, so one can store expired records that its peers have removed.
The scrub ended at the first range that no peer had.

## Fix

If the peers begin at a later position that precedes every retained record, the scrub repairs from there, which also proves
that the position is in the local history. It then copies the rest of that segment to a new one, and trims the damaged front.
It also continues after any other damage that it cannot repair. That alone was the first attempt, and left the damage in place.

## Cost

One copy of up to a segment, which needs that much free space.

## Tests

`TestScrubRemovesDamagedExpiredRecordsThatNoSourceHas`, `TestScrubKeepsDamagedRecordsThatOnlyTheSourceHasRemoved`,
`TestScrubTakesNoStartOfAnotherHistory` and `TestScrubContinuesAfterDamageThatNoSourceHas`.
