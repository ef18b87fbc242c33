# Figures of earlier builds

These tables were the page on performance up to commit f7e5abf. [docs/performance.md](../docs/performance.md) has the current ones.

Unless stated otherwise, the load is 40,000 appends/s of 1 KiB over 2,000 logs with a Zipf exponent of 0.8. It is
open loop, through the Go client, and latency counts from the time at which an append was due. An append that gets
`busy` or takes over 2 s is a miss. Every acknowledged record that retention had not removed was read back.

Except in the last section, all nodes and the load generator share one virtual machine with 32 AMD EPYC cores, 128 GiB of
memory and one ext4 disk. "Steal" is the CPU time that its host withheld. **Each figure is from one run** unless it lists
several. **The one-machine figures are from commit 2779beb (v0.1.0) unless they name another.**
[journal/speed-targets.md](speed-targets.md) lists the targets, most of which are missed.
[fault-tests.md](../docs/fault-tests.md) describes the scenarios:

```sh
go run ./test/fault/cmd/scenario -data-dir /var/tmp NAME
```

## Commit 4f39688

Commit 4f39688 alternated with 2779beb, with 14 to 21 s of load or fault in each scenario. Figures marked ‡ are from the slightly earlier
4ab3825. Steal was below 1% unless stated, and no append was missed. **4f39688 has a higher p99, most of all beside a node with slow fsyncs.**

| Latency in ms | 4f39688 | 2779beb |
|---|---|---|
| `steady-3`: p50, p99 and p99.9 | 2.6, 7.6, 14 | 2.4, 6.1, 31 |
| `s1-many-logs`, p99 | 13.2 and 20.6‡; 23.2 at 3% steal | 9.4, 10.2 and 11.0 |
| `s3`, p99 | 7.6 and 7.6‡; 26.3 at 4% steal | 5.2, 6.3 and 6.7 |
| `s3-small-limits`, p99 | 13.2 | 26.4 |
| One append at a time (`weir bench --logs 1 --publishers 1`): p50, as the median and range of five runs | 0.84 (0.82 to 0.90) | 0.82 (0.74 to 0.83) |

In `steady-3` it created the 2,000 logs in 0.25 s, its busiest idle node used 1.6% of a core, and its largest node 764 MiB.
Without load, it transferred a snapshot of 1.23 GB at 1,469 to 1,530 MB/s in three runs of `-duration 30s snapshot-rate`. That is 57 to 69% of the
rate of a plain copy on the same disk.

| 4f39688, by `weir bench --protocol` | Appends/s | Missed | p50, ms | p99, ms | Server CPU per append, µs | Client CPU, µs | Steal, % |
|---|---|---|---|---|---|---|---|
| `stream`, the Go client | 40,000 | 0 | 2.4 | 6.5 | 108 | 38 | 0 |
| `grpc`, unary calls | 40,000 | 0 | 3.4 | 10.5 | 334 | 112 | 1.1 |
| `http` | 40,000 | 0 | 6.4 | 35.9 | 388 | 192 | 2.9 |
| `stream` | 2,000 | 0 | 1.2 | 3.4 | 1,238 | 316 | 0 |

Server CPU is that of all three nodes. At a low rate few appends share a packet or an fsync, so 2,000/s take 2.5 cores, and 40,000/s take 4.3.

```sh
go run ./bench/features -data-dir /var/tmp -workloads plain,grpc,http
go run ./bench/features -data-dir /var/tmp -workloads plain -rate 2000
```

## The main job

Each cell has the worst of three rounds, and in parentheses the other end of their range. Each round ran on a new instance of the
machine. `baseline` is commit ff4058f, the build before the work on speed. [bench/README.md](../bench/README.md) defines each figure, and
[journal/final-measurements.md](final-measurements.md) has every round and its flags.

```sh
cd bench/peers   # old-weir is cmd/weir, built at commit ff4058f
go run . --data-dir /var/tmp --logs 2000 --systems weir,weir:binary=old-weir:label=baseline
```

| | weir | `baseline` |
|---|---|---|
| p50 at 40,000/s, ms | 3.40 (from 2.23) | 2.26 (from 2.04) |
| p99, ms | 14.0 (from 5.6) | 27.7 (from 24.8) |
| p99.9, ms | 23.6 (from 11.3) | 50.5 (from 38.7) |
| Server CPU per append, all replicas, µs | 127 (from 116) | 230 (from 221) |
| One append at a time: p50, ms | 0.89 (from 0.80) | 1.06 (from 0.87) |
| The same, as a multiple of two round trips and an fsync | 5.7 (from 4.7) | 7.3 (from 4.8) |

These are the first 13 s of a new cluster, in which the WAL and the heap still grow. Steal was at most 2%. An append costs less CPU time after a warm-up: see [Roofline](#roofline).

## Under faults

The p99 counts from 3 s after the fault's onset. In those of 2,000 logs,
the logs that the degraded node had led were within 1.1 ms of it. Rows marked † had 10 or 16 of the cores, beside other scenarios.
Rows marked * also kept their data on tmpfs. Steal was below 2% unless stated, and `weir verify` passed in all.

| Scenario | Missed | Latency | Recovery |
|---|---|---|---|
| `s1-one-log`: 200 ms fsyncs for 5 minutes | 0 | p99 3.1 ms; **12.9 ms**† at 13% steal | 1.0 s |
| `s1-many-logs`: the same over 2,000 logs | 0 | p99 8.7 and **10.6 ms** | 1.0 and 1.1 s |
| `s1-worst`†: a node ends 12.3 GB behind on one log | 0 | p99 2.0 ms | 13.5 s |
| `s1-worst-many-logs`† | 0 | p99 8.1 ms at 4% steal | 21.9 s |
| `s2`†: 20 GB through 100 MB/s, interrupted three times; the two sources on tmpfs | 0 | p99 1.3 ms | 392 s, or 1.14 × S/(R − W); no excess bytes |
| `s2-lag`*: R ≤ W | 0 | p99 3.3 ms | The gap grows |
| `s2-throttle`*: R ≤ W with `--throttle-writers` | 47%, all `busy` | p99 1.1 s at 6% steal | The gap shrinks from 2.1 to 1.5 GiB in 90 s |
| `s3`: one node applies a tenth of the load | 0 | p99 5.9 ms, reads 3.0 ms; **25† and 56 ms** at 14 and 10% steal | 5.1 to 8.2 s; no election |
| `s3-small-limits`: 1,998 replicas are paused together | 0 | p99 **11.5 ms**, against 8.5 before the fault; reads 6.2 ms | 2.4 s; no election |
| `everyone-slow`: all nodes apply half of the load | The excess, all `busy`; none on quiet logs | Goodput is 99% of the cap | Drains in 5.2 s, then p99 9.6 ms |
| `one-log-slow` | Only on that log, all `busy` | p99 8.1 ms on the others | |
| `paused-follower-needed`* | Those due until it has recovered | | 7.6 s for 825 MiB |
| `thaw-on-busy-disks`†: a catch-up on disks that are 85% busy | 0 | p99 66 ms | 10.2 s |
| `slow-readers`: 604 stuck, slow or catching-up readers | 0 | p99 8.3 ms, against 8.0 without them; p99.9 26 against 14 ms | |
| `hung-disk`† | 0 | p99 8.9 ms from the onset | Slowest log resumes in 0.6 s |
| `power-loss-all`*, twice | 0 | | Slowest log resumes in 1.3 s |
| `zone-loss`*: 3 of 9 nodes, then one for good | 0 during the repair | p99 7.6 ms during the repair | Resumes in 0.9 s; whole 1.7 s after `--repair-after` |
| `rolling-restart`* | 0 | p99 11 ms; 31 ms while decommissioning | |
| `growth`*: from 6 to 12 nodes | 0 | p99 10 ms | Within 7.8% of even; last move after 26 s |
| `restart-time`†: five crash restarts at each size | | | Ready in 0.54–0.92 s; 0.46–1.03 s with ten times the records |

In every run a replica's backlog stayed within 64 MiB, a node's resident memory within 850 MiB, and its WAL within
2.3 GiB. In `s1-worst`, the stopped node's lag grows to 12 GB while its backlog and memory stay bounded:

![Backlog, lag, memory and latency while one node's apply is stopped](../docs/images/stopped-apply.png)

```sh
go run ./test/fault/cmd/scenario -timeline timeline.csv s1-worst
gnuplot -c bench/plot-timeline.gnuplot timeline.csv docs/images/stopped-apply.png
```

## Peak rate and overload

From the same rounds. A rate is held if, for 60 s with retention on, no append is missed, p99 is at most 50 ms, the backlog is flat
and no node exceeds 1 GiB. Retention removed most records of these runs before they could be read back.

| 2,000 logs | weir | `baseline` |
|---|---|---|
| Highest held rate, appends/s | 90,000 (to 125,000) | 63,000 (to 75,000) |
| Its share of the sustained disk ceiling, % | 27 (to 43) | 19 (to 26) |
| Its share of the short disk ceiling, % | 17 (to 24) | 12 (to 14) |
| Its p99, ms | 31.6 (from 9.2) | 33.5 (from 24.6) |
| Its CPU per append, µs | 63 (from 54) | 164 (from 143) |
| Its resident memory per node, MiB | 795 (from 783) | 648 (from 588) |
| CPU per append at the peak goodput, µs | 39 (from 34) | 97 (from 82) |
| Longest wait after SIGKILL at half the held rate, ms | 88 (from 62) | 173 (from 120) |
| The same after SIGSTOP, ms | 752 (from 730) | 863 (from 816) |

**The held rates are lower bounds from a coarse search.** In the first round 250,000, 200,000 and 140,000/s failed after 14, 22 and 30 s, and
90,000/s held. The other two rounds each tried one rate, which held; the last had 7% steal. No append was missed after a kill or a freeze.
With 200 ms fsyncs on one node at 56,000/s, none was missed and the longest wait was 79 ms (`-rate 56000 -duration 20s s1-many-logs`).

With TLS and tokens (`weir:secure=true`), 80,000 (to 112,000) appends/s held, at 75 (from 62) µs each. That is the only rate
tried in each round, 11% or less below the plain one. It agrees with the target of a 15% cost, but neither limit was found exactly.

| Disk ceiling in the same rounds, appends/s | |
|---|---|
| Short: 3 s, within the host's cache | 525,000 (to 538,000) |
| Sustained: the mean of 60 s | 288,000 (to 337,000) |
| Sustained: its worst 2 s | 22,000 (to 173,000) |

This virtual disk has slow periods after 11 to 21 GB of new blocks. A rate above the worst 2 s holds only if none occurs.

**Under overload, goodput falls to about half of the peak.** In one run of `overload` it was 47% of the best step of 6 s, and 55% of the
best step of 15 s. The disk took that rate again straight afterwards, so the run does not show that the disk is the cause. Every miss was `busy`.

| Offered per second, in order | Acknowledged per second, after the first third | p99 of the whole step |
|---|---|---|
| 180,000 for 6 s | All | 16 ms |
| 270,000 for 6 s | 141,000 | 1,051 ms |
| 180,000 for 15 s | 134,000 | 1,026 ms |
| 153,000 for 15 s | All | 11 ms |
| 539,000 for 15 s | 84,000 | 451 ms |
| 153,000 for 15 s | All | 382 ms |

## Beside NATS JetStream and Dragonboat

The systems alternated on one machine in the same rounds, and the cells have the same form. The peers' highest rates are from steps of 2 s, and weir's from 60 s.
**Peak goodput is from steps of 2 or 3 s, which the host's cache absorbs, so no system's peak is shown to be sustainable.** The peers' peaks use
client batching, and their stores stay in the page cache.

```sh
cd bench/peers && go run . --data-dir /var/tmp
```

| 2,000 logs, unless stated | weir | `baseline` | Dragonboat | NATS, fsync | NATS, no fsync |
|---|---|---|---|---|---|
| Highest rate with p99 ≤ 50 ms | See above | See above | 25,000 (to 35,500) | 4,000 (to 5,600) | 28,000 (to 45,000) |
| Peak goodput | 250,000 (to 312,000) | 174,000 (to 195,000) | 275,000 (to 455,000) | 7,400 (to 9,400) | 164,000 (to 322,000) |
| Peak goodput, 48 logs | 404,000 (to 461,000) | 247,000 (to 262,000) | 545,000 (to 604,000) | 179,000 | 939,000 (to 988,000) |
| Peak goodput, 1 log | 369,000 (to 463,000) | 195,000 (to 234,000) | 360,000 (to 373,000) | 107,000 | 356,000 (to 398,000) |
| p99 at 40,000/s, ms | See above | See above | 142.6 (from 103.5) | Overloaded | 57.3 (from 17.9) |
| Server CPU per append at 40,000/s, µs | See above | See above | 579 (from 562) | Overloaded | 538 (from 472) |
| One append at a time: p50, ms | See above | See above | 1.53 (from 1.33) | 1.87 (from 1.58) | 0.80 (from 0.69) |
| Longest wait after SIGKILL, ms | See above | See above | 894 | Not run | 10,182 |
| Longest wait after SIGSTOP, ms | See above | See above | 932 | Not run | 8,430 |

The third runs of NATS over 2,000 logs, of `baseline` on 1 and 48 logs and of Dragonboat on 48 were on a fourth machine, beside a fourth run of weir on 1 and 48 logs. The peers' waits, and NATS with fsync on 1 and 48 logs, are single runs.
The peers missed appends in both faults. Dragonboat's tick was 200 ms for the other figures over 2,000 logs, and 50 ms for its waits. Steal was at most 7%.

In the same round, weir's held rate is 2.5 to 5 times that of the best peer that fsyncs. **Its peak is mostly below the best peer's:**

| weir's peak | 1 log | 48 logs | 2,000 logs |
|---|---|---|---|
| As a multiple of the best peer's | 0.95 to 1.12 | 0.41 to 0.45 | 0.55 to 1.02 |
| As a share of the short disk ceiling | 70 to 82% | 76 to 85% | 46 to 59% |

At their peaks over 2,000 logs a node of Dragonboat used 7.9 to 9.6 GiB of memory, one of NATS without fsync 5.8 to 8.9 GiB, and one of weir under 0.8 GiB.

## Roofline

The cost of one append on all three nodes, from one run. The limits assume unbounded batching, so a low rate with low latency cannot approach them.

```sh
cd bench/peers
go run . --data-dir /var/tmp --systems weir --logs 2000 --phases limits --rounds 1 --roofline-rates 40000,250000 --duration 6s
```

| Per append | At 40,000/s | At 250,000/s | Limit | Basis of the limit |
|---|---|---|---|---|
| Disk bytes written | 8,876 | 6,806 | 6,144 | A WAL and a segment on 3 nodes |
| Disk bytes read | 9 | 6 | 0 | No reader |
| Disk write requests | 0.392 | 0.0725 | 0.00146 | Writes of 4 MiB |
| Disk flushes (fsyncs) | 0.136 | 0.00186 | 0.00146 | One per write; the disk does 9,039 a second in series |
| Network bytes | 3,443 | 3,337 | 3,072 | Client to leader, leader to 2 followers |
| Packets | 0.846 | 0.143 | 0.0469 | Packets of 64 KiB |
| System calls | 3.16 | 0.478 | 0.0811 | 5 socket calls per 64 KiB, and the writes and fsyncs |
| Context switches | 1.26 | 0.231 | 0.0469 | One per packet |
| CPU in memory copies, µs | 2.69 | 3.05 | 0.121 | 5 socket copies at 42 GB/s |
| CPU, µs | 96.4 | 34 | 1.18 | The measured CPU time of those transfers and writes |

Each column is a step of 6 s after another at the same rate, with no miss and no steal. 250,000/s is not sustainable on this disk.

## Other workloads

Each differs from `plain`, the main job, in one respect, and ran once for 15 s on a new cluster. [bench/README.md](../bench/README.md#varied-workloads) describes them.

```sh
go run ./bench/features -data-dir /var/tmp -workloads all
```

| Workload | Missed | p50, ms | p99, ms | Server CPU, µs | Client CPU, µs | Memory, MiB | Steal, % |
|---|---|---|---|---|---|---|---|
| `plain` | 0 | 1.9 | 3.8 | 94 | 36 | 750 | 0 |
| `100B` | 0 | 1.7 | 3.3 | 91 | 35 | 514 | 0 |
| `256KiB`, 500/s | 0 | 1.9 | 5.5 | 3,782 | 683 | 793 | 0 |
| `5-replicas` | 0 | 3.9 | 13.9 | 205 | 46 | 700 | 0.5 |
| `connections`, 5,000 | 0 | 3.8 | 16.5 | 203 | 153 | 786 | 4.5 |
| `uniform` | 0 | 3.0 | 7.2 | 110 | 41 | 689 | 0 |
| `zipf-1.2` | 0 | 2.6 | 5.5 | 103 | 41 | 719 | 0 |
| `readers` | 0 | 3.1 | 7.4 | 162 | 64 | 723 | 0.8 |
| `readers`, until read | 0 | 3.2 | 12.7 | | | | |
| `2-cores` | 0 | 2.3 | 6.5 | 94 | 44 | 690 | 0 |

CPU times are per append.

## With every feature on

TLS, tokens, a key and an idempotency key on every append, and a tailing reader on every log, for five minutes with 0.3% steal:
no miss in 12 million appends, append p99 8.9 ms, append-to-reader p99 9.3 ms, and resident memory flat at 802 MiB or less.

```sh
weir dev --secure   # then, in another shell with the variables that it prints:
weir bench --logs 2000 --rate 40000 --duration 300s --keys 1000000 --idempotency-keys --tail-readers 2000 --verify
```

## Features by interface

From `go run ./bench/features`. Each cell is the p99 in ms of single calls on a log of 10 million 100-byte records, with that of a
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

## 60 machines

2,000 logs and 10 publishers, each writing to every log. A cell has the range of the p99 in ms over three alternating rounds, in steps of 12 s.
No append missed. The steps at 200,000/s were read back, one of v0.1.0's only in part.

| Appends/s | 70,000 | 100,000 | 200,000 | 400,000 |
|---|---|---|---|---|
| Commit 590d711 | 36 to 53 | 35 to 40 | 50 to 55 | 76 to 101 |
| v0.1.0, commit 2779beb | 44 to 52 | 51 to 57 | 79 to 88 | 139 to 163 |

300 publishers get much less, because nearly every request holds one append. Single exploratory steps had a p99 of 72 ms at 40,000/s and
294 ms at 100,000/s ([journal/load-batching.md](load-batching.md)).

Apache Kafka 4.1 ran on the same machines with 10 franz-go producers, `acks=all` and `min.insync.replicas=2`. Each cell is one step after
70 to 120 s of warm-up, not read back. Its heap and threads were not tuned, so these are not its best figures.

| Appends/s | 2,000 | 10,000 | 40,000 | 100,000 | 200,000 |
|---|---|---|---|---|---|
| No flush | | 31 | 322 | 719 | 4% missed |
| A flush per write | 52 | 551 | | | |


## 3,000 publishers at 28a9996

Before [entry nodes](entry-nodes.md), six two-core machines with 200 logs took 4,000 appends/s from 3,000 publishers for 15 s, in one run. One append missed, the p50 was 6 ms and the p99 88 ms.

## Cost of an append with the first cycles

One group of six such machines, with 200 logs and 10 publishers, at commits de77e6e and e2c2e9a. The figures are per append, for all its replicas,
from the median machine of three runs. Those in parentheses are of commit 20ede93, which has neither cycles nor aligned batches.

| Per append | 667/s per machine | Limit without batching | 10,000/s per machine | Limit |
|---|---|---|---|---|
| Packets that servers send | 4.1 (3.8) | 3.4 | 0.36 (0.45) | 0.29 |
| Wake-ups of weir's threads | 15 (15) | 5.6 | 0.47 (0.64) | 0.32 |
| System calls | 32 (33) | 15 | 1.7 (1.9) | 0.94 |
| Group commits | 1.7 (1.6) | 2.2 | 0.030 (0.059) | 0.033 |
| CPU time of weir, µs | 700 (730) | | 56 (70) | |
| CPU time of the machine, µs | 1,700 (1,720) | 2,100 | 130 (169) | 46 |

The first limit counts a reply, and a quorum's messages and fsyncs, so appends that share them can cost less. The second counts one
fsync and one frame per peer every 3 ms, and one reply per publisher every 8 ms. Both allow a wake-up for each message and fsync, three system
calls for a message and two for an fsync. The limits of CPU time come from a program that only sends and syncs: such messages in the
first, and the same bytes in the second. `weir bench --logs 200 --rate 6000` in ten processes gives the higher load.

## Whole snapshots

Before tails, on one machine. Rows marked * kept their data on tmpfs.

| Scenario | Missed | Latency | Recovery |
|---|---|---|---|
| `s2`*, c2d8678: 8.4 GB (`-duration 200s`) | 0 | p99 5.0 ms | 158 s, or 1.10 × S/(R − W); no excess bytes |
