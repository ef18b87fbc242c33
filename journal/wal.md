# The write-ahead log

## Problem

Every acknowledgement waits for a WAL fsync, and 2,000 logs share one WAL per node. Overwriting a pre-written
file syncs 2 to 4 times faster than appending, so segments are recycled. That makes three things hard: the end
of the log is no longer the end of a file, old records look valid, and one stalled replica can pin the oldest
segment.

## Decisions

| Decision | Rejected alternative, and why |
|---|---|
| One frame per group commit, padded to 4 KiB | Continuing in the last partial block rewrites acknowledged bytes, which a torn write can destroy. The price is 2 KiB per commit on average. |
| One frame in flight | With several, a valid frame after an invalid one no longer proves corruption. |
| An empty frame after 100 ms of idleness and at close | Without it a bit flip in the last commit is a torn tail. Checksums per sector would tell them apart, but split every payload. |
| Header checksum keyed with a random salt | A client's payload left in a recycled file could imitate a header. |
| The first frame identifies a segment; files are never renamed | A rename needs a directory fsync at each rotation, on the commit path. |
| First-in, first-out retirement, with copy-forward | Freeing any dead segment needs tombstones with their own lifetimes. |
| Segments grow from 2 MiB to 32 MiB with the WAL | A fixed pool makes every test node write hundreds of megabytes. An idle WAL is 6 MiB, of which start-up writes one block. |
| With no spare ready, the writer uses `fallocate` alone | Waiting for 32 MiB of zeros would stall every log. |
| `DurablePosition` counts commits that change a log | A byte offset advances with empty frames, so a rolled-back disk would catch up with its witnesses by restarting. The first version also counted node-level values; nodes store each other's positions as values, so they would never have become idle. |
| The index has one pointer-free 24-byte span per record | One slot per entry cannot represent the gaps that recovery sees before it reaches a copy. |

## Measurements

`go test ./internal/wal -run XXX -bench .` on a 32-core machine with ext4, 8 cores allowed, while other builds ran
(load average about 30). One writer, 1 KiB entries over 2,000 logs, starting from an empty WAL, so the growth
phase is included. Each variant changes one thing; ranges are over three alternating runs.

| Variant | 16 entries per commit, p50 | 1,000 per commit, MB/s | 1,000 per commit, p99 |
|---|---|---|---|
| As built | 280 to 297 us | 639 to 830 | 3.2 to 3.6 ms |
| Buffered instead of `O_DIRECT` | 267 to 305 us | 555 to 723 | 6.2 to 10.1 ms |
| `fallocate` without pre-writing | 399 to 455 us | 685 to 745 | 3.2 to 4.8 ms |

Pre-writing gains at small commits, and `O_DIRECT` in the tail of large ones. One more run of the built variant
had a p99 of 21 ms, and a bare write and `fdatasync` of 16 KiB takes 170 us on this machine when it is idle.

Single runs:

- Opening a WAL with 2 GiB of live entries (2.1 million records) takes 1.1 s.
- The writer uses 0.7 us of CPU per entry: 42% to encode and checksum, 26% to index, 26% in system calls.
- `FaultFS` with no fault set: p50 of 290 against 293 us at 1 entry, 356 against 334 us at 16.
- Reading 1 MiB of a log whose entries are interleaved with 1,999 others takes 32 ms, since each entry is one
  direct read. This is the weakest figure; it matters when apply reads an evicted backlog of many small logs.
  Not tried: a block cache shared by logs, or reads through the page cache.

A wrong guess: the profile put a quarter of the writer's time in the per-record xxh3, so CRC-32C looked better.
Copying and checksumming 1,070 bytes takes 54 to 73 ns with xxh3 and 119 to 134 ns with CRC-32C. xxh3 stays.

## Do the tests detect errors?

The crash test (a recovery before every write and fsync) and the damage test passed on their first run, which
proved little. Sixteen rules were then broken one at a time, and only six of the breaks were detected. The
damage test had used one WAL, whose last frames happened to hold nothing irreplaceable; copies almost never
raced with a truncation, because an in-memory fsync takes no time; and nothing covered a process kill without
power loss. With more WAL shapes, slow fsyncs on a fake clock and directed cases, all sixteen are detected:

- No fsync of a frame, of the directory, or at open.
- No payload checksum, sequence check, check for later frames, check of the previous frame's end, or empty frame.
- A torn first frame left in place.
- A copy that ignores a truncation, ignores a newer hard state, is not first in its frame, or repeats a snapshot's
  discarding of the suffix.
- A segment retired before a frame declares it, or reused during a read.
- No retiring frame on a full disk.

## Injected power loss

`FaultFS` undoes unsynced changes on real files. An append is undone by truncation, at no cost per write. An
overwrite needs the old bytes, which for the WAL would be a direct read before every commit. The WAL therefore
opens its segments as `Recycled`, and the undo writes zeros. That is no more lenient: a WAL that rewrote an
acknowledged block would lose it. Torn sectors over stale frames are covered by `MemFS.CrashClone` instead.
