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
- Frames are not in the page cache until something reads them. Filling it held the first catch-up read and a snapshot to
  345 MB/s, so reads of 256 KiB or more, exports and scrubs now use direct I/O too. A snapshot then ran at 668 and 717 MB/s,
  41% of the write rate of the one disk that also served its source. The first catch-up pass gave 383 MB/s and later ones
  608 and 615; why the first is still slower is not known. Every catch-up reader now costs its own disk reads.
- A key lookup starts the reads of its frames while it still searches the indexes, and verifies five frames at a time. The
  number of segments was the wrong suspect: 77 of them take 0.6 ms, and the ten matching batches of 256 KiB took the rest. With
  10 million records and 40,000 appends/s, p99 is 3.0 to 4.0 ms on tmpfs (one run, 200 calls for each client), from 5.9.
- A log that retention trims may hold a reused file of up to twice its segment's size.

## Results

Three nodes on one disk, 2,000 logs, 1 KiB, Zipf 0.8, from an empty cluster with no warm-up. **One run for each figure.** The
commits also differ by other work. Retention is 2 MiB for each log.

| Busy machine, 260,000/s offered for 13 s, retention | Acknowledged/s | Disk reads, MB/s |
|---|---|---|
| 517df70: 16 writes in flight, fixed write buffer | 206,000 | 391 |
| Shortly after d77d439, with 16 writes in flight | 184,000 | 477 |
| The same with 64 | 227,000 | 178 |
| The same with 64, and 18 threads instead of 8 | 222,000 | 71 |

| Idle 32-core machine | Before (e69f134) | After (d77d439) |
|---|---|---|
| 40,000/s for 20 s: p50 / p99 / p99.9 in ms | 2.9 / 7.6 / 12.9 | 2.4 / 4.9 / 8.3 |
| The same: CPU for each append, peak memory | 139 us, 378 MiB | 114 us, 745 MiB |
| 250,000/s offered, retention: acknowledged/s | 138,000 (20 s, 1.8% steal) | 132,000 (60 s, 4.8% steal, one stall of 3 s) |
| 330,000/s offered for 20 s, retention | | 168,000 |
| 250,000/s offered for 50 s, no retention | | 144,000 |
| One log, 250,000/s for 10 s | | All, p99 21 ms |

**250,000/s over 2,000 logs is not reached.** On that machine the disk took 1,600 MB/s from one log and only 880 to 1,090 MB/s
from 2,000, with little CPU and few reads, and p99 rose within one to five seconds, about when the buffers first fill. Another
machine of the same type had given 517df70 a peak of 322,000/s. The first table argues against a regression, but the two commits
were not compared on one idle machine. My guess, untested, is that some hosts charge much more for scattered first writes to a
sparse disk image. If so, only packing many logs into one sequential write would help; the first measurement above put that at
1,210 MB/s against 930.

A restart under 40,000/s took 0.63 s after 5 s of load and 0.85 s after 22 s, on tmpfs. What remains grows with the WAL and the
frames beyond the checkpoints, which the checkpoint interval of 10 s bounds. It was not timed on a disk.
