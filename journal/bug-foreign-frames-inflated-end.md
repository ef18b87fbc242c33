# foreign-frames: a recovery presented foreign frames as records of the log

Found by a review of changed tests. The fix of [damage in the last segment](bug-design-review-damaged-last-segment.md) had dropped the check
that such a frame does not count. The dry run of `log recover` reported too high an offset, and `archive export` printed the frames like any record.

## Cause

Inspection counts every valid frame after an invalid one if its offset and timestamp can follow the stream. A frame inside a torn record,
or of another log in a file that v0.2.0 reused, can meet that condition.

## Rejected designs

No hash links the two sides of a destroyed frame, so such a file can equal, byte for byte, one with acknowledged records after a lost sector.
Ignoring the frames, as v0.2.0 did, loses those records without a warning. A frame format with a secret seed does nothing for stored data.

## Fix

The frames are kept, and no longer count as records until a repair links them.

- The dry run verifies a survivor whose store exceeds its entries. It reports the damaged offset, and the end of the later frames as
  `unverified_next_offset`. A confirmation without `--from` must still reach that end.
- In an archive, a store's extent ends where its hash chain does. A read of the later runs fails with `FAILED_PRECONDITION`, unless it asks
  for them (`archive export --unverified`).

## Cost

Such a dry run reads the whole store. Real records after damage need `--unverified` too. A torn write before a foreign frame still counts as
damage, so its recovery needs `--from`, and `archive list` includes the unverified offsets. No stored format changes.

## Tests

`TestPreviewDoesNotCountAFrameInsideATornRecord` and `TestArchiveDoesNotExportAFrameInsideATornRecord`.
`TestFrameOfAFormerUseOrInsideARecordNeverJoinsTheStream` now requires a zero linked end, not a zero inspected end, which only ignoring the frames
could give. Three tests that expected the unverified end in a dry run's `next_offset` now check both fields.
