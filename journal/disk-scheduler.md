# One disk scheduler

## Problem

Nine mechanisms in five packages delayed disk I/O, each with its own threshold. Their priority was an accident: at a 12 ms fsync,
recoveries backed off while the scrub and bulk readers did not. No metric showed who used the disk.

"Before" is the main branch just before the scheduler. Scenarios ran with three nodes and the generator on one of two eight-core
virtual machines, at the full rate and log count but for 12 to 100 s. **Those machines are noisy:** the p99 of one build without any
fault ranged from 5 to 29 ms. Each figure is one run unless it lists several.

## Design, and what each part gains

The package's tests run five disk models in virtual time. Each row removes one part, and gives the worst model.

| Removed | Case | With | Without |
|---|---|---|---|
| Pacing of the window | Longest commit beside a snapshot, disk 85% busy | 44 ms | 425 ms |
| The limit on bytes in flight | First commit after an idle period, 3 MB/s | 184 ms | 5,574 ms |
| The baseline | A snapshot's part of a disk with foreign latency | 22% | 1% |
| The wait before the baseline rises | Longest commit, 85% busy | 44 ms | 51 ms; 134 with the first floor of 4 MB/s |
| The probe | Longest commit 12 s after a slow disk recovers | 25 ms | 451 ms, but the 22% above are 34% |
| Apply's minimum share | Its part of that busy disk, where it needs 42% | 42% | 25% |

Minimum shares are in bytes for each byte of the WAL. That replaces the quadratic write depth: apply gets the depth that it needs to
match the WAL. `disk-share.md` shows why the WAL must not simply go first.

## Steps

| Step | Removed | Result |
|---|---|---|
| ecdf607, 5990af8: every class but apply | Three pause factors, the WAL's contention flag, both snapshot controllers, the read slots, the scrub's rates | Measured alone only in `thaw-on-busy-disks`: 86,109 misses, from 38,701 |
| 19944b7: apply | The write depth, the staggering of checkpoints and its urgent mode | 74,427 misses there. With the first step, `thaw-on-busy-disks-one-log` had a p99 of 20 ms, from 186 |
| bdf8d52: the comparison of replicas | | **No miss, p99 43 ms** |
| b32c6a5: weight 1 instead of 4 for a follower's WAL reads | | Caught up in 18 and 19 s, from 23 and 26. v0.1.0 takes 10 |

The bytes of all classes added up to 25 MB/s less than the saturated disk's rate. A counter by call stack found the rest: comparing a
lagging replica's digest scanned up to 256 KiB of each of 2,000 logs. Cached WAL reads were a wrong guess (badd129 changed nothing).

**It is not less code.** The first two steps removed about 190 lines net, and the scheduler with its metrics has about 600.

## What failed

- **A window of at least 2 MB/s, fully open when idle.** Pre-writing then saturated a disk of 3 MB/s, and apply queued seconds of writes.
- **A floor relative to the WAL alone.** In the small `snapshot-starves-leader`, commits of one append fill the disk, and the transfer never
  gained. Recoveries now also have a minimum rate (2b303ae).
- **Weights are approximate** in a window of few requests, because each class may have one in flight: 40% for a weight of 50%.
- The tests' bounds on latency and shares were set after seeing the models' results. They guard against regressions and prove no target.

## Scenarios

| Scenario | Before | With the scheduler |
|---|---|---|
| `s2`, 1.9 GB: time over S/(R - W); p99 | 1.16; 3.6 ms | 1.16; 4.2 ms. With 3.1 GB, 1.13; 5.6 ms |
| `s1-one-log`, p99 | 12.2 ms (5% steal) | 3.6 and 4.8 ms |
| `s3`, p99 in the fault; in the recovery | 14.4; 76 ms | 21.6, 8.5 and 27.9; 42 and 20 ms |
| `slow-readers`, p99 without and with readers | 11.8 and 32 ms | 7.9 and 19.6 ms |
| `steady-3`, p99 | 26 (4% steal) and 12.1 ms | 8.1 and 26.6 ms (6% steal) |
| `snapshot-rate` under load | 911 MB/s, p99 12.1 ms | 739 to 773 MB/s, p99 9.9 to 10.9 ms |
| `snapshot-rate` without load, of the disk's copy rate | 83 and 85% | 89% at 19944b7; **57 to 69% later** |
| `s3-small-limits`, p99; the target of 10 ms is **missed** | v0.1.0: 13.3 ms | 13.9 and 12.0 ms |
| `s1-many-logs` for 40 s, p99; the same target is **missed** | 253 and 90 ms; v0.1.0: 25 and 26 | 35, 91, 70 and 53 ms |
| The same for 12 s, alternating; one second decides it | 44, 35 and 35 ms | 94, 110 and 54 ms |
| `thaw-on-busy-disks`, longest wait in the failover; the target is 1.2 s | 0.88 s | 1.35, 1.40, 1.57, 0.95, 1.30 and 0.83 s |

In `s1-many-logs` the slow node paused about 1,500 replicas, with and without the scheduler, and none in v0.1.0. Each WAL segment now
begins with an fsync of its own, so recycled segments of 2 MiB held that node at 4 MB/s. Passing over small spares left 0 and 1 pauses.
The fault injector then held 560 MB of copies of WAL writes on that node, and one run missed 134,878 appends. After 5adcf6f, a run of 30 s on
each machine had no miss, no pause, and a p99 of 9.8 and 38 ms, against 12 and 32 before the fault.

The unloaded transfer slowed down between 19944b7 and b32c6a5. Syncing indexes at most every 250 ms gained
nothing. `speed-regressions.md` has the cause and the fix.

Three two-core machines had disks throttled to 55 MiB/s, with 500 logs, 20,000 appends/s and a freeze of 10 s. No run missed a deadline.
**The scheduler (before b32c6a5's weight) is a little worse there:**

| | v0.1.0 | Before | Scheduler |
|---|---|---|---|
| Healthy again after | 10 s | 12, 12 s | 16, 16 s |
| Median and worst p99 of a second in the catch-up, ms | 23, 114 | 24, 102; 28, 67 | 35, 165; 35, 88 |

## Reading again after a power loss

`syncfs` had covered the indexes by accident, so only nodes with few busy logs lost them. Every lookup then scanned whole segments.
Indexes now join the next sync, and a segment keeps the index that one scan has rebuilt. An import mark tells Open how far an
unfinished transfer is durable. The three changes were not timed apart.

| Scenario | v0.1.0 | Before | Now |
|---|---|---|---|
| `lookups-after-power-loss-one-log`: appends missed from 5 s | 114,299 | 372,558 | 0 |
| The same with 2,000 logs: misses; slowest lookup | | 0; 0.2 s | 0; 0.1 s, and 1.7 s at 6% steal |
| `restart-during-catch-up`: all transfers resume after a power loss | 5.8 s | 3.8 s | 0.5 and 1.3 s |
| The same after a kill | 0.5 s | 0.5 s | 0.5 s |

The first version of the mark used its position although no frame verified there. `TestImportMarkOfAnotherHistoryIsIgnored` found that.

A lookup verifies the hash chain from the start of each match's 256 KiB block. `BenchmarkLookupKey`, three alternating runs, in ms:

| Records found | v0.1.0, warm | Now, warm | v0.1.0, cold | Now, cold |
|---|---|---|---|---|
| 1 | 0.022 to 0.024 | 0.073 to 0.084 | 0.35 to 0.43 | 0.83 to 1.00 |
| 10 | 0.21 to 0.25 | 0.77 to 0.91 | 1.5 to 1.7 | 5.8 to 6.6 |

A part of the frame's hash in each index entry would remove that cost, with a new index format. It is not built.
