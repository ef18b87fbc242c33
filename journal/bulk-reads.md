# Bulk reads: snapshot transfers and catch-up reads

## Problem

A snapshot transfer reached 25% of the disk's write rate against a target of 70%. A catch-up read missed 500 MB/s with
100-byte records and over HTTP. "Quiet" below is an idle 32-core machine with its own virtual disk. "Crowded" is tmpfs on
14 cores at a load average of 45 to 75, where runs of one binary differ by up to a factor of two.

## What the disk allows

Direct I/O of 1 GiB with huge pages, on the development machine's virtual disk, one run each, in MB/s:

| Request size, in flight | Read | Write to a new file | Both at once, each |
|---|---|---|---|
| 256 KiB, 1 | | 1,124 | |
| 512 KiB, 1 | 2,545 (1,973 with 4 KiB pages) | | |
| 1 MiB, 1 | 3,870 | 2,125 | |
| 2 MiB, 1 | 4,429 | | 1,367 |
| 4 MiB, 1 | 4,807 | 2,383 | 1,094 |
| 1 MiB, 4 | 3,807 | | |
| 4 MiB, 4 | 3,127 | 2,736 | 1,612 |

Concurrent reads gain nothing over one large read, so they were not built. **A copy within one disk gets 50 to 60% of its write
rate**, so the target is out of reach while the source shares the receiver's disk. `snapshot-rate` now reports the copy rate too.
Its receiver is the first node, so `-data-dir DISK,/dev/shm,/dev/shm` takes the source off the disk. Each writer of its
yardstick now has a buffer of its own.

## Snapshot transfer

| Change | Evidence |
|---|---|
| Chunks of 1/256 of the transfer, from 128 KiB to 2 MiB; one hash on each end instead of five in all; no copy between the socket and the import | Quiet, 1.67 GB, one run each: 847 to 1,214 MB/s. These were not measured apart. Small `s2`: at most 0.51% of excess bytes in three runs, where 512 KiB chunks had reached 2.39% |
| No slow start on a node without foreground writes | Not measured by itself. It removes up to 100 ms at 128 MiB/s from the source |
| An import waits until its buffer is below 1/128 of the transfer, instead of writing all of it | Timers showed the importer in `Flush` for half of the time, with no write running for the rest. Crowded, alternating: 581 and 701 MB/s before, 602 and 944 after |

Only a transfer that starts alone gets 2 MiB chunks, so a node's buffers grow by 6 MiB at most. A source that yields to foreground
writes reads no more than one millisecond of its budget at once, or 512 KiB.

With the source on tmpfs, the first change gave 1,199 MB/s (quiet, one run), so **the shared disk is not yet the limit**. What remains:

- About 0.27 s of these 1.4 s are fixed. A restarted receiver has replication traffic, so its budget starts at 128 MiB/s for 200 ms,
  and its first write faults in the staging buffers (68 ms, crowded).
- CPU seconds per GB, crowded: socket write 0.33, socket read 0.19, import 0.44 (hash 0.08, copy and index 0.27). Each is one goroutine, which
  caps a stream near 2.3 GB/s. The flusher copies to its staging buffers and writes in turn. Going further takes direct writes from the
  chunk buffers and several streams. `direct-import.md` continues this.

**A slow receiver underestimated the write rate**, so `s2-lag` sometimes never reported "not gaining". Chunks wait in socket buffers
for seconds, and their `SourceEnd` was divided by the receiver's clock. It now comes with the source's. Three of three runs pass.

## Catch-up read

| Change | Evidence, MB/s of values |
|---|---|
| The server collects and encodes records without intermediate structs | By itself, no gain through the Go client (crowded: 218 to 253, from 248 to 256), because the client was the slowest stage |
| The client decodes records directly, and `weir read` reuses their memory | With the row above, quiet, two runs, 100 bytes: Go client 330 and 348 to 367 and 379; command line 370 and 394 to 411 and 497 |
| The HTTP reader asks for 4 MiB pages and reuses its buffer | A change of the benchmark, not of the server. The old server then gives 378 and 388 for 1 KiB (quiet); it had 207 on another machine |
| HTTP responses are written in pieces of 128 KiB, with vectorized base64 | Quiet, 1 KiB: 378 and 388 to 574 and 575. 100 bytes: 198 and 215 to 169 and 193, which is no gain |
| A response is encoded while the previous one is written | Crowded, alternating, Go client: 459 and 564 to 543 and 746 for 1 KiB; 271 and 321 to 402 and 512 for 100 bytes |
| Responses of 4 MiB for a reader that reuses its records | Crowded, command line: 665 and 780 to 862 and 1,079 for 1 KiB; 379 and 392 to 526 and 538 for 100 bytes. Without reuse they gave 296 and 405 for 100 bytes, so other readers keep 1 MiB |

A Go reader without `ReuseRecords` allocates 2 MiB for each response in a heap of a few MiB, so the runtime collects, returns and
faults in that memory all the time. HTTP sends 2.5 bytes of JSON for each byte of a 100-byte value, one page after another.

With all changes, crowded, two runs. These were not repeated on the quiet machine:

| MB/s of values | Go client | With `ReuseRecords` | Plain gRPC | HTTP | Command line |
|---|---|---|---|---|---|
| 1 KiB | 349, 767 | 625, 607 | 369, 862 | 435, 655 | 448, 808 |
| 100 bytes | 333, 478 | 470, 447 | 254, 301 | 261, 253 | 377, 433 |

Small `slow-readers`, crowded: the leader's peak memory is 168 to 182 MiB, and was 177 to 182. The p99 of appends is 7.8, 10.8, 33, 48 and
53 ms, and was 11.6, 15.7, 16 and 34. That neither shows nor excludes a regression.

## Key lookup

A lookup passed over each matching frame twice, once to check that it has the key's hash. One pass takes 96 to 131 us of CPU time for a frame of
2,621 records, from 161 to 175 (three alternating runs). Crowded, the p99 with 10 million records is 10 to 11 ms idle and 12 to 17 ms under
40,000 appends/s. A log of 1,000 records has 5.8 ms in the same run, so these figures cannot judge the target of 5 ms.
