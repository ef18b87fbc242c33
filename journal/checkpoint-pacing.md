# Pacing checkpoint fsyncs

`direct-segments.md` later made a batch of checkpoints share one sync. The pacing below now applies to batches.

## Problem

The first end-to-end version (`baseline`) took 40,000 appends/s over 2,000 logs with no miss, but its p99 was 23 to
37 ms against a target of 10. Per-second percentiles showed the tail in bursts about every 3 s, the period of the
checkpoint rounds. On tmpfs the same binary had p50 0.7 ms and p99 5.7 ms, so the cause was the disk.

A round syncs all 2,000 segment files, and did so with 32 workers per node. Three nodes share one virtual disk, so
up to 96 fsyncs with up to 1 MiB each queued ahead of a WAL write.

## Options

Figures are append p99 at 40,000/s. "Quiet" is an otherwise idle 32-core machine, with three alternating runs of 18
or 22 s. "Busy" is a machine that ran other work, with single runs.

| Option | p99 | Verdict |
|---|---|---|
| 32 concurrent fsyncs (`baseline`) | quiet: 22.5, 27.7, 36.5 ms | |
| One fsync at a time | busy: 13 ms, against 96 ms for 32. Another benchmark wrote to the disk meanwhile | With 200 ms fsyncs a round would take 400 s |
| One at a time, and one more for every 5 ms that the latest has run (0e2e070) | quiet: 7.9, 9.1, 9.2 ms | Chosen: serial on a fast disk, concurrent on a slow one |
| The same with 10 ms, writeback every 256 KiB instead of 1 MiB, and 5 ms between checkpoint batches (c6a2604) | quiet: 7.0, 7.5, 7.6 ms, against 6.1, 7.5, 8.6 for 0e2e070 in the same comparison | Kept, though the gain is inside the noise. The three changes were not measured apart |
| `syncfs` once per round | WAL p99 14 to 41 ms in `checkpoints.md` | It also flushes every other writer's pages |
| No checkpoints at all (an experiment) | busy: 8.1 ms, against 13.3 | Shows that little is left to gain here |

## Wrong guesses

- That fewer threads would shorten the tail. `GOMAXPROCS=6` used 20% less CPU, and p50 rose from 2.2 to 2.7 ms.
- That a longer apply delay would. 500 ms with one shard cut CPU by a quarter, and left p99 at 8.2 ms against 8.1.

- That a stagger is enough for a slow disk. On a *saturated* disk every fsync takes over 10 ms, so the pacer started
  100 a second, a round took 20 s, and the full backlog held goodput at 82,000 to 89,000/s where `baseline` kept 184,000
  to 215,000 (`peers.md`). Pacing now stops while 512 MiB is dirty (ecd8c4a). One run then gave 238,000/s with 270,000
  offered, from a different generator.

## Five nodes on one disk

p99 with 5 replicas on 5 nodes, quiet, three runs each. The target of 10 ms is not met.

| Version | p99 |
|---|---|
| Checkpoints every 5 s (7e43c86), 28 s | 13.2, 13.5, 14.2 ms |
| Every 10 s, and a WAL of 512 MiB before it asks for them (a660b7c), 28 s | 13.4, 13.5, 14.4 ms; p50 fell from 2.9 to 2.7 |
| Also small reads for copying forward, and pauses in pre-writing (495af15, measured at 90300ef), 60 s | 15.9, 24.7, 45.4 ms, with 5.8, 9.7 and 1.6% steal, each straight after a three-node run |
| The same code (bb3e93d) with `weir bench`, 60 s | 7.2, 37.2, 52.1 ms, with 1.4, 6.2 and 3.2% steal |

In the two bad runs of the last row, most seconds had a p99 of 5 to 12 ms until second 43 or 49, and 20 to 108 ms from
then on. The third run, on the same machine, had no such step. A fourth, on a busy machine and with the device's
counters sampled, gave 13.8 ms: the device took 4,000 to 7,000 flushes and about 500 MB a second, and the worst seconds
coincided with steal and with discards from other work. That points to the host, but the step was not reproduced, so
its cause is not confirmed. Next to try: a minimum interval between group commits, and writing each payload once.

## What remains

p50 is about 2.2 ms, of which the disk takes about 1.5: three WALs that each commit back to back keep the device
busy with about 6,000 flushes a second. The worst seconds coincided with reads on the device, although the workload
reads nothing. The first guess was ext4 loading block bitmaps. The WAL turned out to read a whole 32 MiB segment at once
to copy a few live records forward, which matches their size. That is gone since 495af15; its gain was not measured alone.
