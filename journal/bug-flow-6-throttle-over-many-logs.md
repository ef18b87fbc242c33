# flow-6: `--throttle-writers` does nothing over many logs

Found by the independent test of flow control. 100 logs took 8 MiB/s, and one disk carried 4 MiB/s. No append was refused, and the lag
reached 590 MiB in two minutes.

## Cause

Each log decided alone. Its transfer had to exceed 64 KiB/s and lack a whole backlog limit, and none of many did.

## Fix

Both conditions now apply to the sum of a node's transfers. Each recovering log reports a share of the node's rate: half is divided
equally, and half by the remaining bytes. The follower's health hint carries rates down to 64 bytes/s in values that meant over
200 GB/s, so a leader of v0.2.0 sets no limit for them.

A recovery that waits for its turn does not know what it lacks. Counted as zero, those delayed the limit by 85 s, so they now count
as the mean of the running ones.

## Cost

None without the setting.

## Tests

`TestWritersOfManyLogsAreThrottledUntilTheirNodeCatchesUp`, `TestRateSharesSumToTheRateOfTheNode` and
`TestRateHintCoversSmallSharesAndKeepsItsFormerValues`.
