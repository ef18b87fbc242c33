# The cluster's roofline, and cycles in the event loop

The target is 600,000 appends/s on 60 two-core machines, with a p99 of 50 ms. All runs here model one of its ten groups: six
two-core machines with TLS, 200 logs (a fifth with 5 replicas), 1 KiB, Zipf 0.8, and ten publisher processes on one eight-core
machine. The peak is then 60,000/s, and the design load 4,000/s. The model lacks the cluster's busiest log; see the end.

An instrumented build counted and timed each stage. To compare variants, it changed them every 3 s under one load. A pair such as
"20, 51" is the p50 and p99 in ms of the median second. Compare only within a table: the hosts' other load varied, and at times
took 0.2 to 0.4 of a core from a machine. Only the run with faults was read back.

## What the machines can do

A program without weir sent to the next machine over TLS, and wrote to disk with direct I/O and fdatasync. The figures are the busy
cores of the two machines without steal, of which 0.03 is the idle cost.

| Work per second | Cores | Per unit |
|---|---|---|
| 800 messages of 200 B, sent and received | 0.37, 0.40 | 450 µs and 30 context switches |
| 30 MB sent and received, in 100 writes | 0.42, 0.46 | 14 µs per KiB |
| 500 fsyncs of 8 KiB | 0.15, 0.18 | 270 µs |
| 72 MiB to disk, in 72 fsyncs | 0.04, 0.04 | Almost nothing |
| About a node's bytes at the peak: 30 MB each way, and 72 MiB to disk | 0.42, 0.49 | **46 µs per append** |
| Twice; three times that | 0.89, 1.02; 1.24, 1.44 | Three times fell 11 to 15% short of its rate |

One small message thus costs as much as 32 KiB. The bytes alone limit a group to about 150,000 appends/s.

## Before and after

[earlier-figures.md](earlier-figures.md#cost-of-an-append-with-the-first-cycles) has the counts per append beside their limits. "Before" is 20ede93.
"After" is de77e6e or e2c2e9a, which also have the client's aligned batches and framing ([load-batching.md](load-batching.md)).
The builds alternated, each on a new cluster, and the first and last 8 s are left out.

| | Before | After |
|---|---|---|
| 60,000/s for 24 s: p50, p99 | 18, 52; 19, 81; 25, 110 | 18, 44; 17, 39; 20, 48 |
| Misses, all seconds included | 0; 0; 2,951 | 0; 0; 0 |
| 4,000/s for 12 s: p50, p99 | 6.1, 12.9; 6.0, 11.9; 6.9, 14.1 | 5.3, 12.0; 4.8, 10.4; 5.5, 13.1 |

| Stage at 60,000/s: p50, p99 on the median machine | Before | After |
|---|---|---|
| From the leader's receipt to the commit | 9.7, 39 | 9.2, 24 |
| Round trip between peers | 3.1, 19 | 2.1, 11 |
| Group commit | 0.7, 9.7 | 0.9, 3.9 |
| One iteration of the loop | 0.09, 3.7 | 0.4, 3.1 |
| A goroutine's wait for a processor, which includes processors held in system calls | 0.01, 2.2 | 0.02, 1.1 |
| The collector's pauses | 0.3, 1.5 | 0.2, 1.1 |
| Idle cores; steal | 0.29; 0.17 | 0.70; 0.01 |

| Commits within 80 ms of, after the change | Share | p99 |
|---|---|---|
| A collection, which takes 18 ms every 8 s | 1% | 22 |
| A snapshot transfer | 8% | 31 |
| A comparison of replicas | 4% | 17 |
| A checkpoint's store writes and sync | 63% | 22 |
| None of these | 25% | 22 |

**The bottleneck was the machine's CPU time, and most of the steal was self-inflicted.** Steal fell to nearly 0 whenever a variant
left half a core idle. The host appears to apply a quota that includes its device emulation; that could not be checked. The tails of the
disk and the network fell together with it. The collector, the checkpoints and the comparison were wrong guesses.

At 42,000/s one node was killed and restarted, and another frozen for 5 s. None of 2,520,000 appends missed, the slowest took 382 ms,
and all were read back.

## What did not help

At 60,000/s, with the client before its aligned batches:

| Variant | Latency | Idle cores |
|---|---|---|
| Unchanged | 20, 51 | 0.33 |
| Reno in place of BBR | 19, 48 | 0.32 |
| `SCHED_BATCH`; time slices of 20 ms; of 0.1 ms | 22, 56; 22, 51; 22, 57 | 0.29; 0.30; 0.33 |
| `nice 10`, which would let any other process starve the node | 17, 46 | 0.36 |
| 4 ms between group commits | 20, 50 | 0.44 |
| 2 ms between iterations | 21, 45 | 0.48 |
| 4 ms between iterations | 24, 36 | 0.68 |

In other runs these gained nothing beyond the noise: `GOMAXPROCS` of 2 or 3, store writes of 2 MiB, a read buffer below TLS, and
30 ms in place of 10 for the followers outside the quorum, which raised the commit's p99 from about 19 to 45 ms in one run. Without
huge pages the p99 over 24 s was 84 and 92 ms, and with `GOGC=100` 41 and 48 ms, against 44 and 39.

Not built, for their small share: control heartbeats and their ACKs are 3% of a server's packets, so merging the two connections
of a pair cannot matter. Bare ACKs on replication connections are about 9%. Copies in the process take 2% of the machine, and
encryption 2%.

## Cycles

Pacing one resource moves the small batches to the next. Pacing the iterations batches all of them, but an append then waits 2.5
periods. A cycle adds an iteration after its group commit, which sends the frames, so an append waits 1.5.

| Variant | 60,000/s | 20,000/s | 4,000/s |
|---|---|---|---|
| One frame per round trip on each link, as released | 19, 47 | 16, 33 | 5.8, 11.0 |
| No wait between frames | | | **5.2, 10.6** |
| Self-clocking: a frame waits for the answer to the last, up to 8 ms (db7f067) | 26, 60 | 15, 32 | 6.8, 13.7 |
| 4 ms between iterations | 26, 40 | | |
| Cycles of 2 ms, with frames in both iterations; only in the second | | 16, 35; **15, 29** | 7.4, 12.5; 8.8, 15.1 |
| Cycles of 4 ms, the same | 20, 42; **19, 35** | | |
| Cycles of 2.5, 4 and 6 ms, with results also only in the second | 20, 43; 20, 38; 24, 40 | | |

Self-clocking loses because five links and ten publishers stay out of phase, so the node still wakes and syncs for each. A hint from
the receiver was not built: the members of a group have about the same load, so each node's own rate of entries gives the same
signal with no change of protocol. That rate also does not depend on the period, unlike latency or CPU time.

The wait between frames is gone. That costs 9% more packets at the design load, and saves about 1 ms.

With the client's aligned batches, cycles by themselves gave 20, 39 against 21, 52 without them. 3 ms then beat 4 ms (19, 32 against
21, 34). Returning results only at a cycle's start saved 8% of the packets (19, 33 against 20, 39); at every second start it lost (22, 39).

Two faults of the first versions showed with cycles forced on, or by reading. Results that a concurrent iteration held back were never
returned, so only sequential ones hold them. And overdue timers waited for the next cycle, eight at a time.

## Balancing moves

With cycles, a run's p99 was 71 ms while its median second had 40. Commits beside a snapshot transfer had a p99 of up to 124 ms: the
balancer's moves took all CPU time, and the disk scheduler, which paces them, saw an idle disk. A busy source now limits the transfers that restore no
redundancy. It decides from its own configuration, so the protocol is unchanged.

| 42,000/s, Zipf 1.3, two alternating runs of 60 s | Not paced | Paced |
|---|---|---|
| p99 of commits beside a transfer, by machine | 31 to 62 | 17 to 39 |
| p99 of the run, its start included | 72, 95 | 59, 49 |

An overloaded node is relieved later. In one pair of runs at 70,000/s and Zipf 1.6, on hosts with much steal, both builds fell behind: the
paced one missed 469,000 appends and the other 110,000. Different machines led the busiest log, so the cause is not established.
The replacement of a damaged replica on a live node is paced too.

## What is left

- **The busiest log.** At 600,000/s its leader takes 34,000/s and sends 69 MB/s. With Zipf 1.6 at 70,000/s, a leader of 32,000/s had
  commits of 14, 22 and 0.8 idle cores on a quiet host, and fell behind on a contended one. A follower that relays to the other would
  halve its output. That was not built, because a slow follower would then delay a healthy one.
- **The first seconds of a new process** have a p99 of 200 to 400 ms. Faults of huge pages took 22% of a machine for 3 s.
- **100,000/s** saturates the group, with a p99 of 95 to 140 ms.
