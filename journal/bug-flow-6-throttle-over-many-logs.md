# flow-6: `--throttle-writers` does nothing over many logs

Found by the independent test of flow control. 100 logs took 8 MiB/s, and one disk carried 4 MiB/s. No append was refused, and the lag
reached 590 MiB in two minutes.

## Cause

Each log decided alone. Its transfer had to exceed 64 KiB/s and lack a whole backlog limit, and none of many did.

## Fix

Both conditions now apply to the sum of a node's transfers. Each recovering log reports a share of the node's rate, in
proportion to its write rate and at least an equal part. The follower's health hint carries rates down to 64 bytes/s in values that meant over
200 GB/s, so a leader of v0.2.0 sets no limit for them.

A recovery that waits for its turn does not know what it lacks. Counted as zero, those delayed the limit by 85 s, so they now count
as the mean of the running ones.

The first version divided the rate by count and remaining bytes. The independent test of this fix (progress-2) showed that idle logs then
kept their shares, and 85% of a load far below the rate was refused. The write rate now comes from the leader's commit index.

## Cost

None without the setting.

## Tests

`TestWritersOfManyLogsAreThrottledUntilTheirNodeCatchesUp`, `TestIdleRecoveriesDoNotThrottleALogThatIsSlowerThanTheNode` and
`TestRateHintCoversSmallSharesAndKeepsItsFormerValues`.
