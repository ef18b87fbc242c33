# archive-gaps: an export skipped missing offsets and exited with status 0

Found by the tester of damaged frames, in archives of a node that had lost its WAL.

## Cause

A read of an archive begins at the first stored offset at or after the requested one, and did not report what it skipped.

## Fix

`ReadArchiveResponse.missing_offset_count` has the size of the gap before a page. The export prints all pages, then names the gaps and exits
with status 1. The offsets before an archive's first record are a gap only if that record is in an unlinked run; otherwise retention has removed them.

## Cost

A hole that a power loss has left between intact frames is a gap too. No format changes. Nodes of v0.2.0 report no gaps.

Damaged last records still end an archive without an error. Without the WAL, no checkpoint says how much of the last segment was durable,
so they look like a [torn tail](bug-torn-archive-unsynced-tail.md). The block index is no proof, because it is synced concurrently with the frames.

## Test

`TestArchiveExportNamesMissingOffsets`.
