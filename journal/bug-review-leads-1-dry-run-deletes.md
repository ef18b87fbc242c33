# review-leads-1: a dry run of `log recover` deletes segments

Found by the independent test of the design review's leads. An only copy lost every segment after a gap.

## Cause

Inspection opened the store like a replica, which removed unconnected segments.

## Fix

Inspection and archiving open a store read-only. A replica keeps such segments until a peer sends it frames.

## Cost

The segments use space until then.

## Tests

`TestFindStoredExtentChangesNoFileAndCountsTheSegmentsAfterAGap`, `TestExtractRecordsKeepsTheSegmentsAfterAGap`,
`TestFailedSalvageKeepsTheSegments`.
