# archive-gaps: an export skipped missing offsets and exited with status 0

Found by the test of damaged frames, in archives of a node that had lost its WAL.

## Cause

A read of an archive begins at the first stored offset at or after the requested one, and did not report what it skipped.

## Fix

`ReadArchiveResponse.missing_offset_count` has the size of the gap before a page. The export prints all pages, then names the gaps and exits
with status 1. The offsets before an archive's first record are a gap only if that record is in an unlinked run; otherwise retention has removed them.

## Cost

A hole that a power loss has left between intact frames is a gap too. No format changes. Nodes of v0.2.0 report no gaps.

## Damaged last records

These still ended an archive without an error. Without the WAL, no checkpoint says how much of the last segment was durable,
so they look like a [torn tail](bug-torn-archive-unsynced-tail.md). The block index is no proof, because it is synced concurrently with the frames.

The export need not tell them apart, but must not report success. Unless the WAL reached the archive's end, the last page now has
`has_unreadable_tail` if the files show any later write: a byte in the padding, a further block or segment, or an index block. The export prints all
records and exits with status 1. The check reads the archive's files, so it covers those of v0.2.0. It is a field and no error, so that a
program which reads until an empty page still ends.

It costs a false alarm for a torn tail, and for the old content of a reused file. Records that vanish without any trace, as by a lost
write of the last block, leave the files of a replica that had not flushed them yet. Like that replica's, its archive is only shorter than the others.
An archive that holds only copies of unlinked runs has no original file to check; its export names the gap before them.

## Tests

`TestArchiveExportNamesMissingOffsets` and `TestArchiveExportReportsAnUnreadableTail`.
