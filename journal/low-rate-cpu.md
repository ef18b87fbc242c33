# CPU time per append at a low rate

## Problem

Three nodes on one 32-core virtual machine spent 1,100 to 1,300 µs on an append at 2,000/s, against 100 µs at 40,000/s. The target was
500 µs with no higher p99. `perf stat` counted 47 system calls and 23 context switches per append: 2.3 `fdatasync`, 4.9 `pwrite`,
4.7 socket writes, 9.1 reads, 8.3 `epoll_pwait`, 7.4 `futex` and 6.7 `nanosleep`. The last two are the Go runtime's. Each group commit
woke a thread to take over the network poller, and woke the monitor thread, which then polled throughout the fsync.

## Method

The machine drifts by 10% within minutes, so a private build switched between variants every 400 ms under one load. Each row compares the
median slices of one such run. Differences below 5% are noise. These variants were throwaway patches, and are not in the history.

| Variant | CPU per append, µs | Reference | Verdict |
|---|---|---|---|
| The WAL's writer waits in a futex, on its own thread | 934; 1,027 | 1,078; 1,136 | Kept |
| It also yields every few milliseconds, so that the monitor thread backs off | 901 | 1,027 | Kept. `nanosleep` fell to 1.4 per append |
| The spare follower's frames wait 8 or 5 ms, on loopback too | 938; 994 | 1,078; 1,027 | p99 rose from 2.0 to 2.7 ms, and from 3.0 to 3.3 |
| That follower's write also waits for another write | 945 | 994 | Needs the previous row |
| Linux AIO with an eventfd, submitted by a raw call, and no end marker | 900 | 1,134 | A blocked submission would stop every collection. The fsync moves to a kernel thread, which this figure omits |
| That on one thread, with the waiting follower and a coarser apply timer | 580 | 1,134 | p99 15 ms against 3.0: every other disk call stops the node |
| `RWF_DSYNC` instead of `fdatasync` | 1,108 | 1,078 | No gain |
| Releasing the processor before the write (`entersyscallblock`) | 1,091 | 1,078 | No gain |
| Apply timers on a grid of 25 ms instead of 5 | 1,101 | 1,078 | No gain |
| No end marker after each frame | 1,087 | 1,078 | No gain in CPU time, and unsafe |

At 40,000/s the waiting thread costs instead: 117 µs against 110, because it holds one of three processors. With the yield it saved 6%,
but such runs had stalls of 75 to 90 ms, whose cause was not confirmed. A slow monitor thread takes processors back late from other disk calls. The writer
therefore waits on its thread only while its group commits are small.

| Whole runs, alternating | 2779beb | Without the wait | With it |
|---|---|---|---|
| CPU per append at 2,000/s, µs | 1,148, 1,173 | 1,161, 1,213 | 892, 953 |
| p99, ms | 2.6, 3.1 | 2.6, 3.2 | 2.9, 3.1 |
| One append at a time: CPU, µs; p50, ms | 1,125; 0.74 | 1,192; 0.72 | 755; 0.65 |

## What remains

**The target is missed.** The WAL's disk calls take 25% of the rest, socket calls 19%, the scheduler with `epoll` 19%, replicas 9% and checkpoints 7%.
Most of the first three is the virtual machine's price for sleeping and waking. Only fewer messages and fsyncs would halve it, and at
2,000/s that means delaying appends by milliseconds.

## The heap's growth

| Heap goal, as a multiple of the live heap | 5 | 2 |
|---|---|---|
| 40,000/s: CPU per append, µs | 107, 108 | 113, 109 |
| p99, ms | 7.1, 6.4 | 6.8, 6.9 |
| Peak resident memory of a node, MiB | 728, 751 | 439, 452 |
| The same at 2,000/s | 413 | 178 |
| Six two-core machines at 60,000/s: p99 of the median second, ms | 30, 30 | 35, 39 |

With spare cores, five buys about 3% of the CPU time, which is within the noise. On two cores it buys 5 to 9 ms of p99. It stays, because
the memory is within the limit that the operator has granted. `GOGC=100` selects about the other column.
