# journal-28: without a page cache, each WAL entry is one disk request (open)

Known from [the work on WAL reads](wal-reads.md), which had not measured it.

## Reproduction

Reading 8,000 interleaved entries of 200 logs, log by log, makes 8,032 reads. If the page cache retains nothing, each reaches the disk.
The disks of the tests in virtual time have no page cache. With 3,000 requests and 25 MB per second, 200 logs resumed 18 s after a power
loss that followed 48,000 appends of 1 KiB. The target is 5 s. That run did not separate the reads from the rest of the start.
No real kernel was tried.

## Cause

The WAL reads ahead by 256 KiB, and relies on the page cache to keep that for the other logs.

## Fix

None was tried. It needs one pass over the WAL for all logs.

## Tests

`TestInterleavedLogsAreReadInFewRequestsWithoutAPageCache` is expected to fail.
