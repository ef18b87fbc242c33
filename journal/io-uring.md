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

## Decision

It is not in the product yet. A raw call that blocks stops every garbage collection, and so the heartbeats of a node with a hung disk. The end marker's write can block, and a submission has not been shown never to.
The ring also needs a fallback, because container runtimes refuse it by default, and the fault tests of a real disk. Those are the next steps.

The sockets were not tried. Their system calls are raw already, and the entry into the kernel is about 1% of the profile. The cost is TCP's work and the wake-up of the receiver, which a ring keeps. A node in cycles could instead leave its
peers' sockets unread until the next cycle. By the profile that would save 10 to 15%, but the failure detector reads the same connections.

The WAL's trailer was left in its own block. Batching took the WAL's bytes per payload byte at 8,000/s from 16.6 to 7.4.
