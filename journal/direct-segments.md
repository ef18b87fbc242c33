# How segments reach the disk

## Problem

Three nodes on one disk held 160,000 to 200,000 appends/s over 2,000 logs, with the disk saturated at 1.1 GB/s, and
apply was a fifth of the CPU. Apply wrote each log's last 50 ms through the page cache, and a checkpoint synced each
file by itself. Above about 180,000/s apply also read its entries back from the WAL, which took more of the disk.

## What the disk charges for

A small program with direct I/O, three writers and 3,000 files, beside a 16 KiB WAL write and fsync every millisecond.
One run of about a second for each row, on a virtio disk under ext4 without a journal.

| 128 KiB writes, one in flight for each writer | New blocks, MB/s | Overwrite, MB/s | Device writes for 6,000 calls |
|---|---|---|---|
| One file for each writer, sequential | 1,069 | 1,311 | 6,900 |
| One fallocated file for each writer, an extent for each log | 806 | 1,067 | 7,100 |
| A file for each log, no sync | 978 | 1,746 | 7,000 |
| An fsync after each write | 463, 524 | 747 | 20,000 to 26,000, and 6,000 flushes |
| All writes, then an fsync for each file | 535 | | 20,000, and 6,000 flushes |
| One `syncfs` for 1,000 files | 905, 930 | 1,416 | 7,300; longest WAL write 9 and 17 ms |
| One `syncfs` for 100 files | 947 | | 8,400; longest WAL write 1.8 ms |

Unlinking those files ran at 1,577 MB/s, because the file system discards what it frees. So a per-file fsync halves
the rate, a trim costs almost as much as the write did, and **shared files with an extent for each log gain nothing**
over files that share a `syncfs`. That design was dropped before it was built.

The first version, with lists of 16 KiB pages, then did no better than the old code (191,000/s against 196,000 with
200,000 offered), at 12,900 device writes a second. I took the number of requests for the cause, at 55 us each. That was
wrong: the figure came from a queue depth of three, and was latency. A second run, new blocks / overwrite in MB/s:

| Write size, in flight | 4 KiB pages | Huge pages |
|---|---|---|
| 32 KiB, 3 | 420 / 388 | |
| 32 KiB, 30 | 943 / 1,372 | 997 / 1,548 |
| 128 KiB, 3 | | 865 / 1,301 |
| 128 KiB, 30 | 851 / 1,300 | 1,557 / 2,764 |
| 256 KiB, 30 | | 1,677 / 2,623 |
| 1 MiB, 6 | 1,019 / 1,329 | 1,643 / 2,610 |

The device pays for each physically contiguous piece of a request. From 128 KiB on the size hardly matters, and
**huge pages double the rate**.

## Decisions

**Frames wait in 8 KiB pages**, where reads find them, and are copied into a staging buffer of huge pages for the write.
The last block is padded with zeros and rewritten with the same bytes by the next write, as the page cache would do.

**The log with the highest product of size and age is written first** when the buffers pass three quarters of their
limit. A log's write size then grows with the square root of its rate, which minimises the number of writes for a given
memory: R (sum of the square roots of the logs' shares)^2 / 2M, or about 1,900 a second for 270 MB/s, Zipf 0.8 and 96 MiB.

**One write of at most 256 KiB is in flight while the disk keeps up, and up to 64 as the buffers fill.** With 8 and then
16, overload was unstable: a group commit grows with its latency, so the WAL always got its bytes and apply got what
was left. The entry cache filled, apply read 375 to 400 MB/s back from the WAL, the heap reached the memory limit, and
goodput fell as low as 96,000/s. Three more changes have the same cause, and were not measured apart:

- Apply tasks may refer to half of the entry cache instead of an eighth. Past that budget the worker read from the WAL
  what the cache still held. Evicted payloads that a task holds count against the cache, so the bound did not grow.
- The cache evicts the logs that hold more than the mean first, because their entries lie close together in the WAL.
- The write buffer shrinks from 1/8 to 1/32 of the memory limit as the entry cache fills.

**Up to 64 checkpoints share one `syncfs`.** `checkpoints.md` rejected it when it had to write 160 MB of dirty pages; now
it writes only metadata. One `fdatasync` follows, because ext4 without a journal writes inode blocks after the flush of
`syncfs`. It is used only on ext4, XFS and tmpfs, and not for 30 s after it took much longer than the fsyncs that it
replaced, as it does beside another program's buffered writes. Each replica shortens its checkpoint interval by a random
part of up to a half: when all 2,000 fell due together, p99 at 40,000/s was 11 to 19 ms in those seconds and 4 to 5 before.

**Trimmed segment files are renamed and reused** for a new segment whose predecessor had about their size, and removed
after 10 s or when less than 1 GiB is free. Their old frames fail the hash chain. Two traps: all streams begin at the same
position, so a first segment gets no such file; and a key lookup verifies a frame by itself, so a read now fails if its
file was closed meanwhile. Review found a third, which lost data: a first write that was repeated after a full disk
renamed a second file over the one that was open (`TestRepeatedFirstWriteKeepsItsFile`).

**Indexes are never synced, and opening a log does not rebuild them.** The last 4 MiB of a segment are indexed in memory,
and a short segment that retention ends gets no index file. Open used to scan up to 2 MiB for each log, which grew with the
log until it reached that size, and would now have come from the disk. It reads 16 KiB before the checkpoint's end, to check
the history, and the frames after it.

**Apply waits 200 ms instead of 50**, on a 5 ms grid, which makes tasks fewer and larger.

## What it costs

- A killed snapshot receiver lost its buffer: 15% more bytes were received than needed in `s2`. An import is now written
  before the call returns, except for 1/128 of the bytes received so far.
- Frames are not in the page cache until something reads them, so the first read of a range goes to the disk. A key lookup
  therefore starts the reads of its frames while it still searches the indexes.
- A log that retention trims may hold a reused file of up to twice its segment's size.
