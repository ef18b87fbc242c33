# journal-27: `weir status` misjudges moves and recovery times

Found in cluster runs. The status called one of 7,000 logs unavailable while 46 moved, and showed a finite time for a recovery
that was not gaining.

## Cause

The status read the catalog before it asked the nodes. A log whose leader had moved to a new replica meanwhile had no leader among
the listed ones. That reproduces the symptom; the original run kept too little to confirm it.

The estimate took an unmeasured write rate for zero. A transfer that had stopped also kept its last rate.

## Fix

The second survey of a doubtful log uses the newest catalog. There is no estimate before both rates are measured, and a transfer's
rate falls while no chunk arrives.

## Cost

A transfer shows no time for its first seconds.

## Tests

`TestStatusIgnoresAMoveDuringTheSurvey`, `TestProgressHasNoEstimateBeforeTheWriteRateIsMeasured` and
`TestStoppedTransferHasNoRateAndNoEstimate`.
