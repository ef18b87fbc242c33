# Apply scheduling and checkpoints

## Problem

All 2,000 logs are always dirty, and their segments share a disk with the WAL, whose fsync is in every append's
latency. A busy log also needs its checkpoint quickly, because only that returns credit. An fsync may take 200 ms or
hang.

## A pipeline, not rounds

Syncing every requested log and then writing one WAL batch would let one hung file stop all checkpoints, and make a
busy log wait for 2,000 quiet ones. Instead sync workers take logs one at a time, alternating between a queue of
large and a queue of small checkpoints, and one committer writes whatever has been synced as one directory fsync and
one WAL batch. Apply workers never fsync, and no lock that a reader or an event loop takes is held across I/O
(`TestHungFsyncBlocksOnlyThatCheckpoint`).

## How many fsyncs at once

`BenchmarkCheckpointBesideWAL` applies 40 MB/s to 2,000 logs for 4 s, checkpoints them all, and meanwhile writes 4 KiB
to the WAL every millisecond. Three alternating runs on a shared machine with a load average of 25 to 65:

| | All checkpoints, ms | p99 of WAL writes, ms |
|---|---|---|
| `syncfs` for each committed batch | 1207, 299, 341 | 35, 14, 41 |
| 128 fsyncs at once | 205, 178, 252 | 15, 12, 21 |
| 32 | 221, 193, 295 | 8.2, 2.9, 6.9 |
| 4 | 467, 522, 518 | 4.3, 4.1, 5.6 |

A second set, a minute later:

| | All checkpoints, ms | p99 of WAL writes, ms |
|---|---|---|
| 32 | 214, 243, 222 | 3.2, 4.3, 3.7 |
| One at a time, more when they are slow | 1279, 1255, 1247 | 1.6, 1.3, 1.5 |

`syncfs` was expected to win on time and did not. It also flushes every other program's data on the file system, so
the shared machine counts against it more than a dedicated one would. The first version used 32 at once, chosen for
the slow disk: one at a time at 200 ms would take 400 s for 2,000 logs. Healthy and slow disks need different
numbers, which is why concurrency now grows only while fsyncs are slow (`TestSlowFsyncsOverlap`).

## Fair apply

Logs are served round robin in slices of at most 512 KiB, or 20 ms of an injected rate. That is max-min fair: under a
throttle quiet logs keep up and the busiest fall behind. Throttled logs wait in their own queue and hold no worker.
Because a checkpoint can then fall inside a task, two rules follow: a slice never ends before the task's last
configuration entry, and the index reported to the replica never exceeds what it has been told is applied.

The node's apply delay is a mean over recent tasks, not the age of the oldest one. With the oldest, one slow log would
make the node look slow and move the leadership of all the others.

## A full disk

The sequencer state advances before the write, so a failed write cannot simply be queued again, and keeping each log's
unwritten frames could take 2,000 x 512 KiB. The worker therefore waits in place and retries. Deleting a log still
works then. A trim does not: it frees files only when apply reaches it.

## Can the tests fail?

Eleven rules were broken one at a time: no segment fsync, no directory fsync, no fsync before an install, no fsync of
a staged store, removal before the checkpoint, trusting index blocks beyond the checkpoint, not syncing frames found
at start-up, and skipping the frame, block or section checksum or the hash chain. Nine were caught (the missing
segment fsync as a timeout). The staged fsync and the hash chain were not, and now have tests that catch them.
