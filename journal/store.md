# The log store: one chained stream, local indexes

## Problem

A node holds 2,000 logs. Each needs reads by offset, time and key, a hash by which replicas are compared, and a
snapshot transfer that never loses verified progress. A restart must not take longer as history grows, and a
damaged byte must never be served.

## Decisions

**The checksum is the running hash.** A frame holds the previous frame's hash, and its own xxh3 covers that field.
One pass over the bytes gives a checksum that can be checked alone (for key lookups) and a hash of the whole stream
that survives trimming. The header is 42 bytes per append, 4% of a 1 KiB record. xxh3 detects accidents; it is not a
defence against a forger.

**Nothing is truncated to the checkpoint.** The first design cut the store back to its checkpoint at start-up and
recorded transfer progress separately. But the stream holds only committed data, so any frame that verifies is
right, whoever wrote it. The store is now simply allowed to be ahead of apply, and a write skips what is there.
Resumable transfers, apply running during a transfer, and a rejoining replica keeping its old bytes all follow, with
no progress record. The exception is a log recovered from a minority, where histories differ: the hash chain shows
that, and the unapplied bytes are dropped.

**Indexes do not travel.** The design had sealed segments arrive with their indexes. The receiver has to hash every
frame anyway, so it indexes them in the same pass, with the code that apply uses. The wire carries one format, and
segment boundaries need not agree between replicas. That lets a quiet log begin a new segment when retention reaches
the active one; with fixed 64 MiB segments, 2,000 logs could hold 128 GB whatever their retention.

**Idempotency keys are in the frames**, as an indexed annotation. A second stream per log would have doubled files,
fsyncs and transfer code. The checkpoint records the newest key and where the current run of live keys began, so a
log without live keys reads nothing at start-up.

**A transfer that starts beyond the receiver's end goes to a second store.** Dropping the old bytes at that point
looked safe, since the source has trimmed them. It is not: until the snapshot is installed the replica can restart
from its old checkpoint, and needs that checkpoint's idempotency keys to replay its WAL correctly.

**The active segment's index is on disk.** In memory it would take up to 2,000 x 64k keys x 8 bytes = 1 GB. It is
appended in blocks of 256 KiB of stream, and synced only after eight blocks, which bounds the rescan after a power
loss without doubling the fsyncs of a checkpoint.

**One directory, with positions in the file names.** New files of all logs share one directory fsync, and opening a
log reads only its active segment (`TestOpenDoesNotReadHistory`).

**Damage does not fail start-up.** A bad frame under the checkpoint closes its segment, reads of that range return
an error, and a scrub overwrites it with a peer's bytes. Only unreadable live idempotency keys fail `Open`.

`direct-segments.md` later replaced the buffered writes, the syncing of index blocks and the rescan at start-up.

## Measurements

All on a shared 32-core machine with a load average of 25 to 65, ext4, one run each unless stated. They rank the
options and are not product figures.

`BenchmarkReads`: 10 million records with distinct keys and 100-byte values, in the page cache. Means, not p99.

| | First version | Now | Change |
|---|---|---|---|
| Last record | 7 us | 7 us | |
| Random record | 60 us | 61 us | |
| Key lookup over the whole log | 3.9 ms | 1.3 ms | Keep only the key's bucket while reading the active segment's blocks |
| Read of 1 MiB | 193 MB/s | 360 MB/s | Size the result slice once |
| Export, verified twice | 2,360 MB/s | 2,370 MB/s | |

The wrong guess was that a lookup's cost would be its two reads in each of about 75 sealed segments. Two thirds was
the one active segment.

**Early writeback.** `BenchmarkCheckpointBesideWAL` with 10 logs (4 s at 40 MB/s, then a checkpoint of all), three
alternating runs:

| | Checkpoint, ms | p99 of WAL writes, ms |
|---|---|---|
| Pages stay dirty until the fsync | 73, 93, 90 | 38, 51, 41 |
| `sync_file_range` after each 1 MiB | 10, 12, 18 | 29, 4.7, 5.2 |

**CPU is in the kernel.** In `BenchmarkApply` (2,000 logs, 8 KiB writes), `pwrite` was 73% of apply's CPU time. A separate
loop of buffered writes over 1,000 files cost, per KiB:

| Write size | 1.1 KB | 8.8 KB | 65 KB | 262 KB |
|---|---|---|---|---|
| Growing file | 4.2 us | 1.6 us | 0.63 us | 0.43 us |
| After `fallocate` | 3.8 us | 1.4 us | 0.46 us | 0.32 us |

So the interval at which a replica hands entries to apply decides the cost, and `fallocate` is not worth the space it
would reserve for 2,000 logs. `O_DIRECT` was not tried: it would rewrite the last block of synced data and send
tailing readers to the disk.

## Known limits

- A lookup reads every retained segment until it has enough records, so a miss is linear in the number of segments.
