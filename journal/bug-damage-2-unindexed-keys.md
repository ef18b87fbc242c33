# damage-2: after a restart, an unrepairable frame fails every key lookup (open)

Found by the independent test of the fix of [space-2](bug-space-2-records-behind-damage.md). A sole replica had one damaged byte in the last few
MiB of its log. After a restart, lookups of intact records got `UNAVAILABLE`, even if the damaged record had expired. Reads by offset and time worked.

The index of those bytes is only in memory, and is rebuilt from the frames. `indexFrames` stops at the damage. Failing is right for a lookup whose range
includes that frame, because its keys are unknown, but other lookups fail too. No fix has been tried.

`TestIntactKeyIsFoundAfterARestartWithAnUnindexedDamagedFrame` is expected to fail.
