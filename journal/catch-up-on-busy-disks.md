# Catching up on busy disks

## Problem

I5 says that a slow minority never slows a log. With every disk limited to 100 MB/s and 24,000 appends/s, a node that
returned from a freeze of 5 s caused about 18,000 busy errors (`overload.md`). All runs here are single ones on tmpfs, on 14
cores at a load average of 10 to 50. A temporary counter in `FaultFS` attributed each survivor's disk bytes to their caller.

| Caller, MB/s at 24,000/s | Before the return | In the catch-up |
|---|---|---|
| WAL | 30 | 28 |
| Store | 30 to 37 | 15 to 30 |
| Pre-writing WAL segments | 25 to 33 | Up to 27 |
| WAL reads for the follower | 0 | 20 to 54, for 17 s: 450 MB for an outage of 120 MB |
| Snapshot reads | 0 | Up to 23 |

Two runs of that build gave 13,444 misses with 3,818 hand-overs (steal 14%), and none. So the disks were saturated for 17 s,
and any further delay started the hand-overs. A load that keeps the disks 85% busy with WAL and store alone is 35,000 to
40,000/s, and failed in every run. There were five causes:

1. **The pacing of WAL reads flapped.** The fsync average halves with each fast commit, so the reads resumed at full speed
   after a few milliseconds. "A ninth of the time" was half of the disk.
2. **Nearly every log needed WAL reads, also after a snapshot.** The leader dropped each payload once it was applied. The
   entries after the snapshot's index were therefore on disk only, and each pass over them reads the whole WAL.
3. **A pin makes the WAL grow, and growth doubles its writes**, because new segments are pre-written.
4. **The snapshot budget's floor was 1.5 times the write rate**, which a disk with 15% to spare does not have. With one log,
   that alone held commits at 1 s.
5. **The returning follower counted as a replacement for the leader** as soon as it was "replicating". Slow leaders handed
   over to the other survivor, which gains nothing, or to a follower that first needed their WAL reads.

## Options

| Build, each with those above it | 2,000 logs | One log |
|---|---|---|
| Payloads stay for absent followers while the cache is below 3/8 | 24,000/s: no miss; caught up in 11.4 s, from 17.9 and 20.6; 300 MB of WAL reads | |
| Reads yield for 0.5 s after a slow fsync; a follower that needs them is no successor | 35,000/s: 38,660 misses, 749 of them before the return. Reads fell to 1 MB/s, and pre-writing took 25 | 37,000/s: 70,440 misses, with 31 MB/s of snapshot reads |
| Pre-writing yields; a follower that waits for reads is paused; the source's floor yields | 35,000/s: no miss, p99 56 ms, no recovery left after 12 s | 37,000/s: no miss, p99 164 ms; the transfer gets 18 MB/s |

The three changes of the last row were not measured apart. The one-log run has no WAL reads and, in its catch-up, no pre-writing, so
its gain is the floor's. The small scenarios then showed three more causes:

- **The source read a chunk before it waited for the budget**, so 16 transfers began with 16 unpaced reads, and the budget began at
  128 MiB/s. It now begins at 32 MiB/s and rises by 40% per 100 ms while fsyncs take under 3.3 ms. With 200 logs, the p99 of the
  catch-up fell from 442 ms to 358 and 286.
- **Pre-writing flapped like the reads**, and still took a tenth of a saturated disk. Both now ask `WAL.IsContended`. With a disk
  that is 9% faster as well, that p99 was 71 and 201 ms.
- **32 MiB/s is still most of a 49 MB/s disk.** With six small clusters at once on crowded cores, 2 of 17 runs had busy errors and 4 had
  a p99 over 0.85 s. The return coincides with the first checkpoints of all logs, which saturate the disk by themselves. A source whose
  WAL is contended now begins at 4 MiB/s. The next six runs had no miss and a p99 of 118 to 330 ms.

At full size, 40,000/s through 112 MB/s, one run each:

| Scenario | Missed | p99 in the catch-up | Caught up |
|---|---|---|---|
| `thaw-on-busy-disks` | 0 | 59 ms | In 10.4 s |
| `thaw-on-busy-disks-one-log` | 0 | 165 ms | 2.3 s after the limit's removal |

The first missed the failover's target of 1.2 s with one wait of 1.29 s, before the node returned. `s2` with 1.9 GB on tmpfs took
1.19 x S/(R - W), with a p99 of 10.5 ms. Both small scenarios fail with the former build, with 1,500 to 5,200 busy errors.

Not built:

| Option | Why not |
|---|---|
| Read single entries instead of 256 KiB chunks | On a real disk that is one request per KiB; `wal-reads.md` |
| Always pause a follower whose entries are evicted | A pause needs a checkpoint of each log, and a fast disk serves the reads sooner |
| Charge WAL reads to the snapshot budget | One controller would be neater, but it reacts in 100 ms steps and would slow a fast disk's first second |

## What failed

- **The first yielding floor never came back on a source with periodic stalls.** With 3 slow intervals in 10, a model of the controller
  gave 15 MB/s against a write rate of 40. A queue that the transfer builds persists, and a stall ends by itself, so the floor now
  yields after five slow intervals in a row. A disk that stalls for over 0.5 s every few seconds still starves a transfer.
- **Catch-ups of 45 s were the test's.** The timeline had no recovery and no lag after 9 s. `WaitUntilCaughtUp` allows 300 ms from commit
  to apply at the small size, and a healthy follower of a quiet log takes up to 350. With 200 logs it passed by chance, so this scenario allows 400.
- **Freezing the leader of the one log tests something else.** The failover leaves 0.7 s of appends, which 15% of spare bandwidth
  needs 4 s to drain. In one small run the admission gate refused 257 appends there, before the node returned. The one-log
  scenario freezes a follower; the other freezes the leader of a third of the logs.

## The trade-off

A single log whose sources cannot spare its write rate now lags until they can, and `weir status` reports that it is not gaining.
Before, it did not converge either (31 MB/s against 37), and its writers were refused.
