# damage-2: after a restart, an unrepairable frame failed every key lookup

Found by the independent test of the fix of [space-2](bug-space-2-records-behind-damage.md). A sole replica had one damaged byte in the last few
MiB of its log. After a restart, lookups of intact records got `UNAVAILABLE`, even if the damaged record had expired. Reads by offset and time worked.

## Cause

The index of those bytes is only in memory, and is rebuilt from the frames. `indexFrames` stopped at the damage, and a lookup
needed the index of the whole segment.

## Fix

A lookup also indexes the frames after the last damage, if their hash chain reaches a known position. It fails only if it gets to the
damage, newest record first, before its result is full and before the retained records end. That failure is needed: the damaged frame may
hold the key, so an older record would be a wrong answer. A lookup that starts before the damage succeeds.

Idempotency keys still need the whole index. Passing damage there would give an open replica more keys than the inspection
that plans a forced recovery.

## Cost

The first lookup scans the rest of the segment twice, and keeps its index in memory until a repair or a trim. No format changes.

## Tests

`TestIntactKeyIsFoundAfterARestartWithAnUnindexedDamagedFrame`, `TestOnlyLookupsThatReachUnindexedDamageFail` and
`TestLookupDoesNotIndexFramesOfAnotherStreamAfterDamage`.
