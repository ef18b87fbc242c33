# The controller's work at 100,000 logs

## Problem

On 981 one-core machines, logs that kept their majority stalled for up to 9.1 s, from 35 to 51 s after the loss of 50 machines
and the controller ([final-check.md](final-check.md)). The controller's node had 2.2 times the median node's memory.

## The cause of the stall

**It was not reproduced, so its cause is an inference:** the new controller's heap grew, and it planned, on a core that was
already saturated, and the logs that had lost a follower needed that node.

| Candidate | Experiment | Result |
|---|---|---|
| A log waits for a new peer | In virtual time, a repair needs new peers whose first packets take up to 9 s (`TestRepairDelaysNoAppendWhileNewPeersAreSilent`). | No. In 8 seeds, before any change, no append after the elections took over 3 ms. A learner votes only once it has caught up. The experiment delayed no link of the controller or the client. |
| Planning on one core | `bench/controller` with v0.1.0 | Not by itself: at most 155 ms after the failover. |
| The same beside a busy loop at nice 0 and -4, since those machines left weir a third of the core | The same | 125 and 550 ms. The latter came as the heap reached 720 MiB. |
| The repair | The same | Probably a wrong guess. At that size a new controller spent 20 s on first reports before it began to count `--repair-after`, so with 30 s no repair began before 50 s. From 20 to 50 s its heap grew by 300 MiB or more. |
| Heap growth | First access to 256 MiB on 60 idle one-core machines | 0.75 to 1.49 s. Under load, the worst stall without a fault, 1.6 s, coincided with 100 MiB of growth on one machine. |

## What changed

| Before | Now | Effect by itself |
|---|---|---|
| Each round visited every log seven times, and kept each one's report. | Idle logs are dormant. Reports, catalog versions and the placer's counts change by differences. | Mean round in `BenchmarkRound` on a busy machine: 139 to 32 ms when idle, 177 to 112 ms in a repair. With all logs under load it rose from 352 to 465 ms. A dormant log takes 100 bytes. |
| A search for balance took 10,000 logs. | It ends after 2,048 unless it finds moves. | Idle rounds of 45 to 100 ms fell to 20 to 35 ms. |
| A connection to each node | One to a relay for each 16 | Read buffers of 31 MB fell to 2.6 MB. The first round follows after 6 s, not 20 s. |
| A round, then a pause | Slices of 2 ms, with pauses of 8 ms | Not measured by itself |
| Each round waited 1.5 s for the lost nodes. | A probe runs beside the rounds. | 2 rounds in 10 s became 3 to 5. |
| A new controller counted `--repair-after` from 0. | Peers report how long they have suspected a node. | With a change of controller every second, a repair never began. The controller moved without a fault in both rehearsals below. |
| Each save wrote the whole catalog, 4.3 MB. | `catalog.changes` holds the deltas, up to a quarter of that size. | A save of a few moves writes kilobytes. |
| Encoding built a message for each log. | It reuses one. | 48 ms and 34 MB became 19 ms and 9 MB. |
| Creating a log copied the index of names. | It copies the recent names. | 1.8 ms became 0.06 ms on each node. The node that takes the call still counts all logs. |

[scale.md](scale.md) had rejected appending deltas, because a torn record cannot be told from a damaged one. The second file is
replaced atomically instead. Its loss leaves an older catalog, which the position in the WAL already reveals.

`bench/controller` ran on eight-core virtual machines, with `--repair-after 30s`. Each pair is the controller's node and the
median of the other real nodes. The builds also differ in their data path, and did not run alternately.

| | v0.1.0 | 619cf56, two runs | At b81aaa4, two runs |
|---|---|---|---|
| CPU, idle, % of a core | 32, 9 | 31, 8; 37, 10 | 21, 10; 15, 7 |
| CPU in the last 10 s of the repair | 70, 49 | 64, 50; 69, 49 | 57, 52; 49, 45 |
| Highest ratio of resident memory, before the loss | 2.2 | 1.6; 1.8 | 1.53; 1.44 |
| The same for the new controller | 1.7 | 1.4; 1.3 | 1.27; 1.28 |
| Highest p99 and longest wait from 10 s after the loss, ms | 36, 155 | 22, 67; 39, 89 | 16, 82; 8, 140 |
| Repaired within, s | 81 | 81; 81 | 50; 50 |

The first controller also created all logs. The live heap was 72 MB when idle and 80 MB under load. The rest is the collector's
headroom, which a busier node fills sooner.

## Rehearsal on 60 one-core machines

100,000 logs, so 5,667 replicas per node, which is 17 times as many as on 1,000 machines. Four generators sent 1 KiB with Zipf 0.5 to
10,000 of the logs, over TLS. Other loads ran on the same hosts. Each column is one run. No append missed its deadline, every
record was read back, and `weir verify` passed. The faults were freezes at 42,000/s.

| | 76f988c | 3f7cdd2 |
|---|---|---|
| All logs exist after | 29 s | 28 s |
| p50 and p99 in ms at 8,000/s; 15,000/s; 30,000/s, for 8 s each | Not run; 9, 103; 18, 123 | 6, 41; 7, 60; 15, 104 |
| The same at 60,000/s for 30 s, and the longest wait | 32, 247; 1.2 s | 29, 206; 1.6 s |
| Its p99 on the controller's logs, and on those of other nodes | 170, 252 | 156, 209 |
| Memory of the controller's node over the median: idle; first seconds of load; at 60,000/s | 1.30; 1.48; 1.15 | 1.25; 1.57; 1.25 |
| The busiest leader is lost: its logs' longest wait | 397 ms | No pause, so it had probably handed over its leaders |
| Three machines and the controller's are lost, with a deadline of 10 s: longest wait in the failover; in the repair | 1.4 s; 2.4 s | 1.7 s; 1.2 s |
| Replicas replaced, of 22,666 | 8,899 after 85 s | 15,151 after 85 s, and 19,660 after 106 s |

Both runs ended before full redundancy. The second would have reached it after about 2 minutes, 30 s of which are `--repair-after`.

**The target of 1,000 appends/s per machine within 50 ms is missed.** About 130/s hold it. At 60,000/s the median machine was 5% idle:
weir had 34%, the tunnel 16%, steal 18%, and the machine's other processes and kernel threads the rest. weir already had 31% at a
quarter of that rate, so the cost is in packets, wake-ups and disk requests, not in appends. One profile at 15,000/s had 330 disk flushes a
second. At the low rates the controller's logs had twice the others' p99, on a machine with 14 to 21% steal against a median of 1%.

| Slowest logs | Wait | What their nodes did |
|---|---|---|
| First run, 60,000/s | 1.2 s | Their common node had no idle time, and grew by 40 MiB in 2 s. |
| Second run, 60,000/s | 1.6 s | The same with 100 MiB in 3 s. It ran no collection then. |
| Both failovers | 1.4 s, 1.7 s | Logs of one lost node. Its peers had little idle time, and suspected it only after 1.3 s. |
| First run, repair | 2.4 s | Logs without a lost replica, in a group that was being repaired. Two of their nodes had no idle time, and one became degraded. |

None of the slowest logs in a repair of the first run was on the controller's node. In the second, the mark phase of a collection took
up to 0.7 s on the median node, and 1.9 s on the worst.

### One thread on one core

Groups are independent, so they ran different settings under one load, and exchanged them in a second run. A cell has the share of
commits above 64 ms and above 256 ms.

| Groups | `GOMAXPROCS=1` | Other |
|---|---|---|
| Four | 2.0%, 0.09% | With 3: 4.1%, 0.27% |
| Three | 1.9%, 0.08% | With 3: 2.3%, 0.13% |
| Three | 2.9%, 0.08% | With 2: 7.0%, 0.24% |

Commit 235a89a therefore kept one thread, and 3f7cdd2 undid that. On a core that is not saturated, in `bench/controller`, the p99 under
load was 6 to 13 ms with one thread against 4 to 9 ms with three. In the repair it was 17 to 56 ms against 6 to 16 ms.

## Not done

No run on 300 or 1,000 machines. `weir status` still collects every replica on one node, and the catalog's leader still scans all logs
for unfinished deletions every 2 s, which takes a few milliseconds.
