# Figures from before v0.3.0

These tables were in [docs/performance.md](../docs/performance.md), which states their load and machines, and keeps a summary. They have not been measured on v0.4.0.

## Other loads

Each row is one run of 28a9996 with 300 publishers, unless it says otherwise.

| Load | Appends/s | Seconds | Missed | p50, ms | p99, ms |
|---|---|---|---|---|---|
| The [floor](../docs/cluster-tests.md#measure-the-floor) of the idle machines | | 4 | | 5 | 11 |
| A tailing reader on every log, on a new cluster of 61 nodes | 40,000 | 30 | 0 | 5 | 20 |
| The same, until the reader has the record | | | 0 | 6 | 22 |
| No readers | 63,000 | 12 | 0 | 6 | 25 |
| An idempotency key on every append | 63,000 | 12 | 0 | 6 | 21 |
| Records of 32 bytes to 8 KiB | 63,000 | 12 | 0 | 6 | 22 |
| Other logs become the busiest every 4 s | 63,000 | 12 | 0 | 6 | 28 |
| All publishers restart at once: the first seconds | 63,000 | 3 | **23** | 55 | 1,091 |
| The next seconds | 63,000 | 3 | 0 | 15 | 64 |
| 10 publishers; the busiest leader is killed | 210,000 | 6 | 0 | 14 | 27 |
| Its successor is frozen | 210,000 | 8 | 0 | 14 | 28 |

## 300 publishers on twelve machines

Most of the difference with 300 publishers is that of the machines. On twelve of them, with 400 logs, the builds alternated for two runs each. No append missed, and steal was 7 to 10%.

| 300 publishers | 8,000/s: p50; p99 in ms | 20,000/s |
|---|---|---|
| v0.3.0 | 4.9, 5.4; 18, 16 | 9.2, 12.0; 37, 38 |
| 9bbb11ef | 5.4, 5.4; **22, 29** | 11.1, 12.5; **47, 46** |

## Cluster size

Smaller clusters have the same 2,000 logs, and one publisher for six machines. Their steps began after 15 s of load. The rate is that of the
last short step before the first with a p99 above 50 ms.

| Machines | 6 | 7 | 18 | 60 |
|---|---|---|---|---|
| Appends/s per machine | 11,100 | 6,300 | 6,300 | 7,300 |

When one of 24 machines with 800 logs was lost at 16,000/s, its 587 MiB were replicated again 7 s after `--repair-after`. v0.1.0 took 4 s for 371 MiB.
[The journal](placement-groups.md#what-it-costs) has the other costs of placement in groups.

## One slow or failed machine

Commit 6b9cf27 on the 60 machines, with 2,000 logs and 5 publishers. Each fault hit the leader of the busiest log for 7 to 9 s, once at
each rate. The faults followed each other every 20 s, while balancing was moving replicas. The p99 is that of the logs which the node led
when the run began: before the fault, and from 2 s after its onset. All times are in ms.

**One of the 30 runs missed deadlines:** 1,930 of 480,000 appends timed out with 5% of a core at 40,000/s. No record was lost or duplicated.
`weir status` named the node within 3.8 s, except in the run marked †.

| Fault | 40,000/s: slowest append | p99 before, after | 150,000/s: slowest append | p99 before, after |
|---|---|---|---|---|
| Frozen | 409 | 26, 69 | 452 | 74, 47 |
| Cut off from its peers | 291 | 32, 38 | 556 | 47, 60 |
| Silent power loss | 346 | 15, 44 | 390 | 66, 40 |
| 20 ms of delay | 245 | 61, 119 | 559 | 79, 121 |
| 200 ms | 1,010 | 35, 76 | 680 | 77, 109 |
| 400 ms | 436 | 47, 80 | 559 | 59, 64 |
| 550 ms | 443 | 53, 61 | 450 | 76, 75 |
| 400 ms in every other second | 382 | 19, 64 | 441 | 48, 82 |
| Half of the bandwidth that it used | 183† | 25, 164 | 486 | 48, 90 |
| A tenth | 1,178 | 23, 67 | 1,483 | 47, 63 |
| 5% packet loss | 382 | 12, 48 | 304 | 35, 43 |
| 20% | 667 | 67, 43 | 818 | 59, 57 |
| 5% of a core | **Missed** | 74, 945 | 468 | 128, 46 |
| Fsyncs of 200 ms | 282 | 23, 55 | 466 | 60, 55 |
| Apply at a tenth of the mean node's load | 232 | 15, 15 | 471 | 55, 67 |

† The node kept its leaders, and the limit had no effect for the first 5 s.

With no single machine at fault, each cell has the missed appends and the leadership transfers of one run:

| Condition | 40,000/s | 150,000/s |
|---|---|---|
| 10 healthy minutes, after 2.5 of initial balancing | 0, 2 | |
| A burst of 10,000/s on one log for 10 s | 0, 0 | 0, 9; 0, 68 |
| Zones 30 ms apart, for 5 to 9 s | 0, 35 | 0, 62 |
| 20 ms of delay on every machine | 0, 89 | 0, 132; 0, 214 |
| Fsyncs of 200 ms on every machine | **45**, 28 | **3,372**, 147; **1,684**, 168 |

The zones' runs and all those at 150,000/s include the transfers of balancing that had not finished.

After a power loss on all 60 machines at 40,000/s with idempotency keys, appends that were due up to 5.3 s after the nodes' start could
miss. With one machine staying down, that took 2.5 s and no log waited for it, but 16 more appends missed 20 s later. These disks do not tear a write; see
[the voting rule's journal](votes-after-restart.md) for those that do.

## Overload and slow disks

Three two-core machines with their own disks, at commit 6b9cf27. Each run starts a new cluster. The generators do not retry, and
quiet logs get 2 appends/s each beside the load. Only the quiet logs were read back. Goodput counts from 3 s on, and a cell lists every run.

| Three times the peak for 60 s | Peak, per second | Goodput; target 90% | Quiet logs miss; target below 1% | v0.1.0: goodput; quiet logs miss |
|---|---|---|---|---|
| Short of CPU | 35,300 | 92, **89, 76%** | 0.03, 0.15, 0.05% | 84%; 39% |
| Short of CPU, appends of 1 MB | 68 | **80, 88%** | 0, 0 | 101%; 49% |
| Disks of 40 MiB/s | 18,000 | 96, 97% | 0.27, 0.20% | 99%; 32% |
| Those disks, appends of 1 MB | 20 | 102, 101% | 0, 0 | 104%; 63% |

| Case | Result | v0.1.0 |
|---|---|---|
| Cold start with 200 ms fsyncs, 20,000/s | 97% acknowledged: one node lost its leaders after 17 s. 100% with retries | 70% |
| Cold start with 400 ms fsyncs, 20,000/s | 100%, and 99.9% with retries | 13% |
| Cold start on disks of 3 MB/s, 30 logs | 1,190 and 1,250/s at 4,000 and 20,000/s, of about 1,320 that the disks allow. At 1,100/s, **1.6% got `busy`** | |
| Power loss on all nodes, then 500 key lookups/s | At 10,000/s with retries, no append missed from 2 s after the restart. At 20,000/s, **misses lasted 6 s** | |
| Restart during a catch-up of 3 to 4 GB | Resumes in 0.9 and 1.0 s after a kill, and in 1.3 and **2.5 s** after a power loss | |

## Slow apply and overload

These [scenarios](../docs/fault-tests.md) ran once each on [one machine](../docs/performance.md#one-machine), at commit 2779beb (v0.1.0) unless they name another:

```sh
go run ./test/fault/cmd/scenario -data-dir /var/tmp NAME
```

The p99 counts from 3 s after the fault's onset. In v0.1.0's runs of 2,000 logs,
the logs that the degraded node had led were within 1.1 ms of it. Rows marked † had 10 or 16 of the cores, beside other scenarios.
Rows marked * also kept their data on tmpfs. Steal was below 2% unless stated, and `weir verify` passed in all.

| Scenario | Missed | Latency | Recovery |
|---|---|---|---|
| `s1-one-log`†, c2d8678: 200 ms fsyncs for 5 minutes | 0 | p99 5.5 ms | 1.0 s |
| `s1-many-logs`, c2d8678: the same over 2,000 logs | 0 | p99 9.1 ms | 1.1 s |
| `s1-worst`†: a node ends 12.3 GB behind on one log | 0 | p99 2.0 ms | 13.5 s |
| `s1-worst-many-logs`† | 0 | p99 8.1 ms at 4% steal | 21.9 s |
| `s2-throttle`*: R ≤ W with `--throttle-writers` | 47%, all `busy` | p99 1.1 s at 6% steal | The gap shrinks from 2.1 to 1.5 GiB in 90 s |
| `s3`, c2d8678: one node applies a tenth of the load | 0 | p99 **10.7 ms** (v0.1.0: 5.9), reads 6.7 ms | 7.9 s, with a p99 of 47 ms; no election |
| `s3-small-limits`, 5969401: 2,000 replicas are paused together | 0 | p99 **16.9 ms** (v0.1.0: 11.5), reads 6.0 ms | 9.5 s (v0.1.0: 2.4), with a p99 of 133 ms; no election |
| `everyone-slow`: all nodes apply half of the load | The excess, all `busy`; none on quiet logs | Goodput is 99% of the cap | Drains in 5.2 s, then p99 9.6 ms |
| `one-log-slow` | Only on that log, all `busy` | p99 8.1 ms on the others | |
| `thaw-on-busy-disks`†: a catch-up on disks that are 85% busy | 0 | p99 66 ms | 10.2 s |
| `slow-readers`: 604 stuck, slow or catching-up readers | 0 | p99 8.3 ms, against 8.0 without them; p99.9 26 against 14 ms | |
| `hung-disk`† | 0 | p99 8.9 ms from the onset | Slowest log resumes in 0.6 s |
| `power-loss-all`*, twice | 0 | | Slowest log resumes in 1.3 s |
| `zone-loss`*: 3 of 9 nodes, then one for good | 0 during the repair | p99 7.6 ms during the repair | Resumes in 0.9 s; whole 1.7 s after `--repair-after` |
| `rolling-restart`* | 0 | p99 11 ms; 31 ms while decommissioning | |
| `growth`*: from 6 to 12 nodes | 0 | p99 10 ms | Within 7.8% of even; last move after 26 s |
| `restart-time`†: five crash restarts at each size | | | Ready in 0.54–0.92 s; 0.46–1.03 s with ten times the records |

In every run a replica's backlog stayed within 64 MiB, a node's resident memory within 861 MiB, and its WAL within
2.3 GiB. In `s1-worst`, the stopped node's lag grows to 12 GB while its backlog and memory stay bounded:

![Backlog, lag, memory and latency while one node's apply is stopped](../docs/images/stopped-apply.png)

```sh
go run ./test/fault/cmd/scenario -timeline timeline.csv s1-worst
gnuplot -c bench/plot-timeline.gnuplot timeline.csv docs/images/stopped-apply.png
```

## One machine at c2d8678

Commit c2d8678 alternated with v0.1.0, each on a new cluster for up to 15 s, of which the first third is a warm-up. A cell has the median
of the runs, and their range in parentheses. There was no steal and no miss. CPU time is per append, on all three nodes together.

| Load | Runs | Build | p50, ms | p99, ms | CPU, µs |
|---|---|---|---|---|---|
| 40,000/s | 8 | c2d8678 | 2.1 | 5.0 (4.1 to 5.4) | 99 (96 to 102) |
| | 8 | v0.1.0 | 2.2 | 4.9 (4.5 to 5.2) | 102 (99 to 104) |
| 2,000/s | 3 | c2d8678 | 0.9 | 3.1 (2.7 to 4.2) | 878 (816 to 1,022) |
| | 3 | v0.1.0 | 1.2 | 2.9 (2.8 to 3.2) | 1,168 (1,158 to 1,207) |
| One append at a time | 3 | c2d8678 | 0.66 | 1.2 | 786 (737 to 813) |
| | 3 | v0.1.0 | 0.73 | 1.2 | 1,110 (1,099 to 1,187) |

At a low rate few appends share a packet or an fsync, so 2,000/s take 1.8 cores, and 40,000/s take 4.0.

A plain client calls the nodes in turn, which forward two thirds of its appends. Each row is one run of c2d8678.
**HTTP has little margin at this rate:** its nodes use 14 cores and its generator 8, and in one run the generator reached its limit of 10,000 open calls.

| Protocol | Missed of 480,000 | p50, ms | p99, ms | CPU, µs | Steal, % |
|---|---|---|---|---|---|
| Unary gRPC | 0 | 3.0 | 7.3 | 285 | 0.4 |
| HTTP | 0 | 3.9 | 10.5 | 349 | 0.9 |
| HTTP | 0 | 4.6 | 16.0 | 348 | 2.5 |
| HTTP | 1,905 | 4.9 | 323 | 342 | 2.2 |

```sh
go run ./bench/features -data-dir /var/tmp -workloads plain,one-at-a-time,grpc,http
go run ./bench/features -data-dir /var/tmp -workloads plain -rate 2000
```

At commit 4f39688, `steady-3` created the 2,000 logs in 0.25 s, and the busiest idle node used 1.6% of a core. Without load, a snapshot
of 1.23 GB moved at 1,469 to 1,530 MB/s in three runs of `-duration 30s snapshot-rate`, which is 57 to 69% of the rate of a plain copy.

## Beside NATS JetStream and Dragonboat

Commit 2779beb alternated with the peers in three rounds, and a cell has their range. weir held its rate for 60 s, with retention on.
The peers' rates, and all peaks, are from steps of 2 or 3 s, which the host's disk cache absorbs. [bench/README.md](../bench/README.md) has the method.

```sh
cd bench/peers && go run . --data-dir /var/tmp
```

| Thousand appends/s | weir | Dragonboat | NATS, fsync | NATS, no fsync |
|---|---|---|---|---|
| Highest rate with p99 ≤ 50 ms | 90 to 125 | 25 to 36 | 4 to 6 | 28 to 45 |
| Peak goodput | 250 to 312 | 275 to 455 | 7 to 9 | 164 to 322 |
| Peak goodput, 48 logs | 404 to 461 | 545 to 604 | 179 | 939 to 988 |
| Peak goodput, 1 log | 369 to 463 | 360 to 373 | 107 | 356 to 398 |

At their peaks over 2,000 logs a node of Dragonboat used 7.9 to 9.6 GiB of memory, one of NATS without fsync 5.8 to 8.9 GiB, and one of weir under 0.8 GiB.

## Features by interface

From `go run ./bench/features`, at commit 2779beb. Each cell is the p99 in ms of single calls on a log of 10 million 100-byte records, with that of a
log of 1,000 records in parentheses. The command line's includes starting the process.

| | Go client | Plain gRPC | HTTP | Command line |
|---|---|---|---|---|
| Append | 1.6 (1.4) | 2.3 (1.8) | 2.3 (2.0) | 22 (24) |
| Append with an idempotency key | 2.2 (2.1) | 2.6 (1.8) | 3.4 (3.1) | 28 (37) |
| Conditional append | 2.0 (2.8) | 1.9 (2.7) | 3.8 (2.5) | 23 (27) |
| Read 100 records from an offset | 3.3 (1.5) | 2.9 (1.6) | 2.4 (1.8) | 24 (24) |
| Read 100 records from a time | 3.0 (1.9) | 2.4 (2.8) | 2.7 (1.7) | 26 (22) |
| Set a cursor | 1.7 (3.1) | 2.0 (3.2) | 2.3 (3.2) | 22 (24) |
| Get a cursor | 1.1 (2.1) | 0.9 (1.5) | 1.6 (1.3) | 22 (24) |
| Key lookup | 4.3 (1.7) | 3.4 (1.5) | 3.7 (1.7) | 24 (23) |
| Key lookup, while the log takes 40,000 appends/s | 4.7 | 5.2 | 4.3 | 30 |
| Key lookup, with apply stopped 40,000 appends behind | 5.9 | 6.2 | 6.0 | 36 |

At 4f39688 a key lookup also verifies the hash chain up to each match, which the table does not include. In the store, 10 matches take
0.66 ms from the page cache and 3.6 ms from the disk (`go test -run '^$' -bench LookupKey ./internal/storage/store`).

| Catch-up read, MB/s | Go client | Plain gRPC | HTTP, without decoding the JSON | Command line |
|---|---|---|---|---|
| 1 KiB records | 473 | 584 | 491 | 1,084 |
| 100-byte records | 387 | 315 | 266 | 565 |

`weir append` stores a million short lines in 1.2 s.

## 100,000 logs on one-core machines

One run of commit 3f7cdd2 on 60 one-core machines with TLS, so 5,667 replicas per node. The load goes to 10,000 of the logs, with a Zipf
exponent of 0.5. No append missed, and `weir verify` passed.

| Appends/s | 8,000 | 15,000 | 30,000 | 60,000 |
|---|---|---|---|---|
| Seconds | 8 | 8 | 8 | 30 |
| p50 and p99, ms | 6, 41 | 7, 60 | 15, 104 | 29, 206 |

All logs existed after 28 s. The controller's node used 1.25 times the memory of the median node, and 1.57 times in the first seconds of load.

At 42,000/s, four machines that included the controller's were frozen, and the longest wait was 1.7 s. The run ended 106 s later, with 19,660 of their
22,666 replicas replaced (`--repair-after 30s`).

No larger cluster has run this version. Before v0.1.0, [981 machines](final-check.md) had stalls of up to 9.1 s during a repair.
