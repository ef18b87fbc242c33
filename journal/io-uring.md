# io_uring for the WAL

## Problem

At 667 appends/s per node, an append made 37 system calls and 14 context switches, although [batching](batch-periods.md) had left 0.6 fsyncs. A blocking write or fsync wakes the Go runtime's monitor thread, which
then polls every 20 µs and hands the processor to another thread.

## Trial

Commit 3beea2b8, removed by f1cd3e52, submits each write and fsync of the WAL to a ring by a raw system call, and waits for the ring's descriptor in the runtime's network poller. It writes the end marker by a raw call too.
Its comment that the ring gains nothing was a guess from before the measurement, and is wrong. Each cell is one run of 3 s on twelve two-core nodes of a quiet machine, with TLS.

| Appends/s | Present path: CPU in µs; p99 in ms | Ring |
|---|---|---|
| 8,000 | 587; 8.0 | 465; 7.6 |
| 60,000 | 88; 14.9 | 79; 14.9 |

Other runs of the present path had 519 to 585 and 84 to 101 µs, so the gain is 10 to 20%. On a shared machine, the monitor thread fell from 6.2 to 2.7% of the samples, and context switches from 12 to 8.8 per append.
Completions that the kernel handles outside the process are not in these figures.

## Second trial, and a way without a ring

With [polled lanes](polled-lanes.md), the monitor thread made 15 of a node's 37 context switches per period. Two clusters of three nodes then ran at the same time on the same four cores, at 2,000/s, so that both had the same noise.
The ring took 203 µs against 209. Raw blocking calls, which are unsafe but bound what any method can save, took 191 against 210. On a quiet machine, twelve nodes at 60,000/s took 74 µs, 73 with the ring and 71 with raw calls; three nodes
at 40,000/s took 52, 46 and 44. Each is one run of 3 s.

The monitor thread polls only while some processor is in use. `runtime.entersyscallblock` gives up the processor before the call, and had [gained nothing](low-rate-cpu.md) without batching. One build switched it on and off on a quiet machine:

| CPU time per append, µs | Ordinary calls | The processor is released |
|---|---|---|
| 12 nodes, 60,000/s | 101, 100, 89, 98 | 93, 93, 87, 87 |
| 12 nodes, 8,000/s | 370, 387, 355, 362 | 337, 334, 314, 362 |
| 3 nodes of six cores, 40,000/s | 79, 59 | 60, 52 |
| 3 nodes of eight cores, 40,000/s, which do not batch | 107, 107, 108 | **122, 119, 122** |

On the shared cores it had shown no gain (186 against 181), perhaps because an fsync is shorter with three nodes on the disk than with twelve.
It was also expected to make fewer threads affordable. `GOMAXPROCS` of 2 and 1 took 82 and 81 to 84 µs at 60,000/s, but with a p99 of 20 to 24 and 37 ms instead of 17.

## Decision

The WAL releases its processor for group commits of 8 KiB or more that are 3 ms apart (`sys/blocking`). That gains about as much as the ring did, with the same system calls as before, so it needs no fallback and no new fault tests.
It links to two private functions of the runtime, which the runtime's source promises to keep.

The ring is not in the product. A raw call that blocks stops every garbage collection, and so the heartbeats of a node with a hung disk. The end marker's write can block, and a submission has not been shown never to.
The ring also needs a fallback, because container runtimes refuse it by default, and the fault tests of a real disk.

The sockets were not tried. Their system calls are raw already, and the entry into the kernel is about 1% of the profile. The cost is TCP's work and the wake-up of the receiver, which a ring keeps. A node in cycles instead
[leaves its peers' sockets unread](polled-lanes.md) until the next cycle.

The WAL's trailer was left in its own block. Batching took the WAL's bytes per payload byte at 8,000/s from 16.6 to 7.4.

## Independent test of the released processor

In the source of Go 1.26.8, `entersyscallblock` and `exitsyscall` must be called from one frame, with no stack growth between them. `blocking.Call` does that, and the linker checks its stack.
Its test passes with `-race`, `-cover`, `checkptr` and without optimization. It builds for arm64, which was not run; darwin, 386 and riscv64 build without it.
136,000 calls at 300 stack depths returned the right bytes beside continuous collections, CPU and goroutine profiles, the tracer and changes of `GOMAXPROCS`. A new Go release needs the same reading.

No test failed when the released `Sync` made another system call, because injected power losses happen above it. One does now. No test tells the released processor from an ordinary call; only the CPU time does.
