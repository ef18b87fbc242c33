# operator-9: a lowered retention age removes records without `--yes`

Found by the independent test of the operator's tools. After a clock step, `log update --retention-age` removed all records unasked.

## Cause

The confirmation counted records by their timestamps, but retention removes them by log time.

## Fix

The leader counts the records by the log time and the marks that its trims use (`FindExpiredOffset`).

## Cost

One internal call. A leader of v0.2.0 does not know it, so the update then needs `--yes`.

## Tests

`TestLoweredRetentionAgeNeedsConfirmationAfterAClockStep`.
