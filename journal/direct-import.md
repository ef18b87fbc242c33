# Importing without copies

## Problem

A snapshot transfer must reach 70% of the disk's write rate. It had 53% with the source on tmpfs, and 46% from the same disk. The
receiver copied each byte to the write buffer and again to a staging buffer, and its flusher copied and wrote in turn.

All figures are single runs of `snapshot-rate -duration 40s` (1.67 GB, about one second) on the development machine's virtual disk.
Its write rate varied from 1,826 to 2,951 MB/s between runs, so compare the shares. Temporary timers around each stage, summed
per 100 ms, served as the profile.

## Steps

| Build, each with those above it | Source on tmpfs | Source on the same disk |
|---|---|---|
| Before | 1,163 MB/s, 53% | 896 MB/s, 46%; 69% of a plain copy |
| Direct writes from the receive buffer; verification on the socket's goroutine | 1,008, 44% (steal 9%) | 1,140, 46%; 70% of a copy |
| Two transfers may have large chunks | 1,466, 62% | 1,260, 43%; 64% of a copy |
| Chunks of 4 MiB instead of 2 | 1,646, 75% | |
| Indexing beside the write; one WAL write is no foreground load | 1,779, 82%; 1,497, 65%; 1,568, 76%; 1,505, 55% | 1,036, 43% and 1,139, 40%; 65 and 63% of a copy |
| The write on the caller's goroutine; the next segment predicted | 1,620, 79%; 1,564, 77%; 1,493, 75% | 1,095, 60%; 82% of a copy |

The last row's yardstick was low, at 1,826 to 2,045 MB/s, and its rates are no higher than those of the row before. The target is met in
those runs, but a yardstick above about 2,200 MB/s would miss it. Under 40,000 appends/s the row before transferred 923 MB/s from tmpfs, with a p99 of 3.3 ms.

- **The first step gained nothing by itself.** The timers showed 512 KiB chunks for the whole first second: the catalog's recovery had
  taken the node's only large pipeline at the restart.
- **Alignment.** A direct write needs the address and the file offset to agree modulo 4 KiB, and file offsets differ between replicas. The
  socket's reader places a chunk by the offset that the store predicts. Only the partial first and last blocks are copied. After a wrong
  prediction the store moves the chunk within its buffer.
- **Indexing took 18 to 22% of the importer's time**, with the disk idle. It now extends a copy of the index while the write runs, and
  publishes that afterwards, so a failed write leaves nothing to undo.
- **The importer was still outside its write for 16% of the time** (tmpfs, crowded). Running the write on its own goroutine and the indexing on
  the new one, instead of the reverse, left 8%. Predicting the start of the next segment, so that the chunks in flight need no move, left 3%.
- **The budget lost 100 to 200 ms at each start.** It took probes, and then the catalog's installation, for foreground writes. It now
  needs WAL writes in two consecutive intervals.
- An import returns only when its bytes are written, so a killed process loses none of them, and the rule that bounded the unwritten share is gone.

## What remains

With the source on tmpfs the importer has one write in flight, where the yardstick has four, and the first use of the buffers takes
10 to 85 ms. The source's reader and the socket are 60 to 90% busy at that rate, so a
disk much faster than 2.5 GB/s would need several streams, which were not built.

From the same disk the target would take a perfect copy: a plain copy with four threads gets 64 to 73% of the write rate here, and 49% on another
machine. The device serves one request at a time, and the timers show the source in its read for 92% of the time and the receiver in its
write for 82%. Neither larger chunks nor the removed copies changed the share of the copy rate; one run of the last step had 82%.

## Many small recoveries

Each installation synced its own file. It now waits for a batch of checkpoints, which syncs up to 64 logs with one `syncfs`.
`BenchmarkRecovery/logs=2000/disk=unlimited` with 40 MB, one run each; the counts are the device's and include the benchmark's set-up:

| | Duration | Write requests | Cache flushes |
|---|---|---|---|
| A sync per log | 751 ms | 10,806 | 1,130 |
| Shared syncs | 422 ms | 5,998 | 527 |

The price is up to 100 ms before an installation on a node with 1,000 logs or more, also for an urgent recovery.
