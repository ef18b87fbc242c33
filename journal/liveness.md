# Node-level liveness

## Problem

One detector per node pair replaces the heartbeats of thousands of logs, so a false suspicion starts hundreds
of campaigns and a missed one stalls hundreds of logs. Plain "silence for 600 ms" fails three ways: a process
that resumes after SIGSTOP suspects everyone, a leader that hears nothing still looks alive to its followers,
and a dead replication connection hides behind live heartbeats.

## Options

| Option | Outcome |
|---|---|
| Read deadlines on the sockets | Not built: a deadline expires while the process is paused, with data waiting. |
| An "I suspect you" flag in the heartbeat | Not built: a resumed process reads a backlog of these flags and suspects everyone after all. A grace period fixes that but delays every one-way partition. |
| Echoed sequence numbers | Not built: on the replication lane a heartbeat can wait behind 16 MiB, which looks like a dead lane on a slow network. |
| **Echoed byte counters, judged in the process's own running time** | Chosen. One rule, "this counter has not changed", covers silence, one-way partitions and dead lanes. A pause counts as two intervals. Backpressure from the handler also advances the counter. |

A peer that reports a stuck shard (700 ms) or a hung fsync (2 s) is suspected too, unless the local node is
stalled as well. The fsync limit is high because a suspected follower no longer counts toward its leader's
quorum, and a slow leader hands over its logs by itself long before.

## Measured

One run: three `weir serve` processes on tmpfs, 2,000 logs, 5,000 appends/s, a 2 MiB backlog limit. Times are
from the start of the fault command to the log line, so they include starting that command.

| Fault | Suspected after | Alive again after the fault's end |
|---|---|---|
| SIGSTOP for 8 s | 0.70 s; the resumed node suspected nobody | 0.07 s |
| All inbound traffic of one node dropped | 0.73 s by that node, 0.82 and 0.91 s by the others | 0.11 to 0.19 s |
| One direction of one link dropped | 0.67 s by the receiver, 0.87 s by the sender | 0.03 to 0.13 s |
| SIGKILL (after the load had ended) | 0.10 s | not restarted |

All 210,000 appends were acknowledged and verified. The slowest took 829 ms.
