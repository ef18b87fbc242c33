# foreign-frames: a foreign frame raises the end of a store without a WAL (open)

Found by a review of changed tests. The fix of [damage in the last segment](bug-design-review-damaged-last-segment.md) had dropped the check
that such a frame does not count.

## Cause

Inspection counts every valid frame after an invalid one if its offset and timestamp can follow the stream. A frame inside a torn record,
or of another log in a file that v0.2.0 reused, can meet that condition. The store then appears longer and damaged: the dry run of
`log recover` reports too high an offset, the recovery needs `--from`, and the frames are archived. They never join the log.

## Why it is open

No hash links the two sides of a destroyed frame, so these files cannot be told from one with acknowledged records after a lost sector.
Ignoring such frames, as before, lost those records without a warning. A frame format with a secret seed per log would separate the cases
for new data, and was not tried.

`TestFrameOfAFormerUseOrInsideARecordNeverJoinsTheStream` expects its check of the inspected end to fail.
