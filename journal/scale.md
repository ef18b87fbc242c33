# Many machines

## Problem

weir had run on at most 7 machines with 2,000 logs. The targets are 60 machines at 40,000 appends/s under faults, and
100,000 logs on 1,000. [docs/cluster-tests.md](../docs/cluster-tests.md) has the method.
[controller-work.md](controller-work.md) continues this file.

All machines were virtual, with 4 GiB per core, in three zones without added delay. Their disk is a loop device. Their
network is a user-space tunnel that runs on the machine's own cores, with a round trip of about 2 ms. Speeds differ by up
to a factor of 2 between machines. Every figure is from one run, with TLS, 1 KiB records and Zipf 0.8. Every fifth log has
5 replicas. No verified run found a lost, duplicated or misplaced record.

## What grew too fast

| Before | Now | Effect at 100,000 logs |
|---|---|---|
| Each catalog version copied and sorted all logs, on every node. | Versions share pages of 256 logs, and an index by node. | One move: 45 ms to 0.07 ms. One creation: 42 ms to 2.2 ms. |
| JSON | Uvarint fields | 16.9 MB to 3.2 MB. Encoding 114 ms to 30 ms, decoding 479 ms to 127 ms. |
| Every node wrote the whole catalog for every version. | Changes of other nodes' logs wait up to 10 s. | Not measured by itself |
| Every node polled the catalog's leader. | A tree with 16 children per node | By calculation, the leader sends 50 MB instead of 3.2 GB to 1,000 nodes. |
| One delta per join | Up to 256 joins share one. | 1,008 nodes joined in 3.8 s. |
| Each round reported every log. | Only changed reports travel. | 5 kB/s from 1,008 idle nodes |
| The catalog's log grew for ever. | It is trimmed to what its voters hold durably. | |

The times are from `BenchmarkLargeCatalog` on one shared core. Two designs were rejected unbuilt. Appending deltas to the
catalog file cannot tell a torn last record from a damaged one, and a node that falls back one version could create a
removed replica again. Retention by size on the catalog's log could remove a delta that no durable copy includes.

## Failures on the way

| Run | Symptom | Cause and fix |
|---|---|---|
| 200 nodes on 14 busy cores | Creation stopped at 34,000 logs, with the catalog unavailable. | CPU starvation, at a load average of 214. Not repeated on one machine. `--if-absent` continues a creation. |
| 300 machines | Up to 19,940 replicas on one node, and 376 on the median. | Most nodes missed the 500 ms probe before placement. The timeout now grows with the number of logs, to 15 s. Afterwards: 1,132 to 1,135. |
| The same | The overloaded nodes held up to 960 elections a second, and had not settled after 3 minutes. | They had up to 68 peers on one core. Each link reset visited every replica, which was 32% of one node's CPU time. See [Election storms](#election-storms). |
| 1,008 nodes | `weir status` called 382 nodes unreachable, where 51 were. | The asked node had no open connections, and a second for each answer. A survey now gets 4 ms more per node. Three such nodes then reported none, in 2.1 to 3.2 s. Two said `degraded`, for a reason that was not recorded; a likely one follows below. |
| 60 machines | The results of the first fault sequence were lost. | The machines were released before the files had been copied. |

**`degraded` on a healthy cluster.** Nodes answer a survey at different instants, and only logs without a leader were asked
again. A leadership transfer between two answers left followers that named another leader. With 45 local nodes, 30,000 logs and
about two transfers a second, 1 of 25 reports said `degraded`. Logs whose replicas disagree are now asked again, and 0 of 25 did.

**Controller rounds that never became quiet** on 300 machines did not recur with 45 local nodes, which were quiet after 13 s. By
reading, one node in a hold-down (up to 10 minutes) or one pause in the last 2 minutes was enough. Now only the last 10 s count.

## Election storms

The reproduction has 43 local nodes with `GOMAXPROCS=1` and 20,000 new logs. Two zones consist of three nodes, with 20,000, 10,000
and 10,000 replicas and up to 42 peers. These share one core with six busy loops, and the first is stopped for 3 s. Without the busy
loops and the stop, and with 19 nodes, there was no storm. Each row is one run of 60 s.

| Build | Elections | Link resets | Suspicions | Unavailable logs at the end |
|---|---|---|---|---|
| e55d95e | 10,810, then none completed | 5,348, rising by 95 a second | 761 | 10,002 |
| With the first three changes below | 107,659, rising by 1,600 a second | 1,074 | 350 | 9,414 |
| With all four | 816 | 1,276 | 317 | 0; the largest node knew all leaders after 22 s |

There were two feedback loops. In the first, link resets made one iteration long (70% of the CPU time), the full inbox blocked the
control lane, the node read no echoes and dialed again, and that caused more link resets. In the second, which the first had hidden,
messages waited longer than Raft's timeouts, so every answer arrived after its election or leadership had ended.

1. A shard lists its replicas by peer. Events of one peer merge, and an iteration passes them to at most 512 replicas. The health
   check of a degraded node, which visited every replica ten times a second, uses the same queue.
2. A loop counts as stalled only while it makes no progress. Before, any iteration of 700 ms did.
3. Echoes are not judged while the node itself blocks the control lane.
4. A node reports a queue delay, which grows with its iterations of over 50 ms, up to 5 s. Raft adds it to the timeouts that wait for that
   node. Adding the same delay on all replicas made rivals split the vote in every term, so a campaign waits one to three times as long.

With twelve busy loops and 62 peers, the largest node got 9% of a core and had not caught up after 70 s. It missed heartbeats and
`weir status` called it unreachable, but no log was unavailable, and its leaderless replicas had fallen from 6,424 to 2,077.

A fixed exponential back-off was rejected unbuilt: five timeouts would need one, and it would also slow down a healthy cluster's retries.

## 60 machines with two cores

2,000 logs, and 8 generators with four cores. The cluster formed with its logs in 2.2 s and, in the second run, 6.5 s. The
idle floor was p50 5.0 to 7.1 ms and p99 8 to 18 ms, by generator, with one outlier of 118 ms. Beside 40,000 appends/s
its p99 was 15 to 27 ms. No rate below missed a deadline.

| Appends/s | 92d8ad7: p50, p99 in ms | With shared peer connections and lazy segment writes |
|---|---|---|
| 40,000 | 10.3, 37 | 7.0, 28 |
| 60,000 | | 9.9, 38 |
| 80,000 | | 13.2, 47 |
| 100,000 | 24, 91 | |
| 200,000 | 44, 381 | |
| 300,000 | 57, 322 | |

**The targets of p99 within 1.5 times the idle floor, and of 400,000/s within 50 ms, are missed.** The limit is the
machines' cost per packet. At 40,000/s on 92d8ad7 a node exchanged 5,700 packets a second each way, about 9 per append. weir
used 45% of a core, the tunnel 65% and the disk's kernel threads 20%, and some task waited for a core half of the time. At
300,000/s weir still used only 59% of a core. Little can be batched: with 16 peers, each link carries about 200 messages a second.

These experiments ran on 15 machines with 500 logs. A cell has p50 and p99 in ms, of one generator. A second pair is a repetition.

| Variant | 10,000/s | 40,000/s | Verdict |
|---|---|---|---|
| Unchanged | 7.5, 35; 8.7, 36 | 23.5, 113; 21.2, 71 | |
| Reno; CUBIC (the machines use BBR) | 7.7, 31; 8.6, 33 | 21.4, 68; 21.7, 70 | A wrong guess. The 113 ms was the first run on new machines. |
| Nagle's algorithm between peers | 8.6, 31 | 18.0, 59 | A third fewer packets, but a higher median at low load. Not adopted. |
| 8 peers instead of 14 | 6.9, 25; 7.4, 27 | 16.1, 55; 18.3, 61 | About 20% better. Not adopted; see [Fewer packets](#fewer-packets). |
| `GOMAXPROCS=1`, on the generators too | 10.7, 54 | 23.8, 115 | Worse |

Each fault lasted 14 s, at 40,000/s, on the leader of the busiest log. No deadline was missed. The columns cover the logs that
it led. The other logs had a p99 of 24 to 26 ms in the same seconds, so **the 20 ms target is missed** as it is without a fault.

| Fault | Slowest append, ms | p99 from 3 s after the onset, ms |
|---|---|---|
| Killed | 101 | 22 |
| Power loss | 794 | 22 |
| Frozen | 870 | 34 |
| Partition; one way | 873; 957 | 20; 22 |
| Disk limited to 20 operations/s | 77 | 30 |
| Apply limited to 100 KiB/s | 80 | 23 |
| Its zone cut off (deadline 10 s) | 1,042 | 25 |

## Fewer packets

15 two-core machines, 500 logs, 4 generators. The idle floor was p50 5.2 to 7.7 ms and p99 8 to 15 ms. One generator often had
20 to 30% of CPU steal, and three sampled servers had 11 to 14% at 40,000/s.

Packets per append before the change, from `ss -ti` on five servers and counters of frames:

| Kind | 10,000/s | 40,000/s |
|---|---|---|
| Data segments between replicas | 4.1 | 1.7 |
| Among them: commit notices alone; replication heartbeats | 0.17; 0.20 | 0.01; 0.05 |
| Their bare ACKs | 1.05 | 0.35 |
| Control heartbeats and their ACKs | 0.43 | 0.11 |
| Client batches; replies | 0.97; 0.88 | 0.88; 0.34 |
| Bare ACKs on client connections, both ways | 0.51 | 0.29 |
| All | 7.9 | 3.7 |

gRPC's pings and window updates were not counted apart. Its windows are static, and clients sent fewer segments than appends.
Appends and their responses dominate, so the heartbeats and notices alone could not matter.

Commit c80176f changed the variant every 4 s under one continuous load. A cell has p50 and p99 in ms for each 3 s sample, and
the packets per second that a server sent. The round trip was 1.2 ms at least, and 3 to 6 ms on average.

| Variant | 10,000/s | Packets | 40,000/s | Packets |
|---|---|---|---|---|
| Unchanged | 7.9, 23; 7.2, 23 | 4,490 | 23.3, 75; 19.9, 118; 19.1, 61 | 7,490 |
| A: notices wait for another frame, and data replaces heartbeats | 7.7, 25; 8.2, 25; 7.1, 26 | 4,230 | 22.1, 67 | 7,290 |
| A, and one event loop iteration per millisecond | 9.6, 25; 9.1, 26 | 3,860 | 21.2, 81 | 5,670 |
| B: A, and one frame per round trip, up to 4 ms | 9.2, 28; 8.0, 26 | 3,610 | 18.8, 66 | 5,080 |
| A, and a spare follower's messages wait up to 5 ms | 7.8, 25; 7.1, 21 | 3,460 | 19.8, 58 | 6,020 |
| C: the same, up to 10 ms | 7.7, 25; 7.0, 23 | 3,170 | 17.9, 53; 18.3, 64 | 5,860 |
| B and C | 7.9, 21; 7.2, 22 | 2,980 | 17.0, 52; 14.8, 51; 14.3, 42 | 4,930 |
| B and C, up to 20 ms | | | 14.3, 40; 14.6, 43 | 4,810 |
| The same, with two frames per round trip | | | 14.4, 49; 15.3, 43 | 5,490 |
| Unchanged servers, and clients that batch for 3 ms | | | 18.3, 60; 18.1, 68 | 7,440 |
| **B and C, and clients that batch for 3 ms** | | | 13.5, 36; 14.0, 37 | 4,850 |

The last was adopted, with a client interval of two minimum round trips. A spare follower is one that the log's last commit did not
need. Its limit stays at 10 ms, because that is what one append loses when the other follower stalls. The builds then ran alternately,
each on a new cluster. No run missed a deadline or failed its verification.

| Appends/s | Before: p50, p99 in ms | After |
|---|---|---|
| 10,000, for 10 s soon after the start | 7.7, 33; 8.3, 57 | 8.4, 42; 9.0, 30 |
| 10,000, for 25 s after 20 s at 100,000/s | 7.6, 29 | 7.6, 20 |
| 20,000 | | 9.9, 35 |
| 30,000 | 18.1, 67; 19.6, 77 | 15.9, 48; 13.9, 40 |
| 45,000 | 25.7, 89; 26.6, 96 | 18.8, 76; 17.3, 49 |
| 50,000; 60,000 | | 15.8, 45; 17.2, 52 |
| 100,000 | 58, 378 | 27, 91; 22, 76 |

**Both targets are still missed.** At 667/s per machine the p99 is 20 to 26 ms on a settled cluster, about twice the floor's. It stays
within 50 ms up to about 3,300/s per machine, not 6,667/s. A third fewer packets saved only a tenth of a machine's CPU time at
10,000/s. At 40,000/s weir used half of a core, the machine's own networking processes three quarters of one, and some task waited for a core 60% of
the time. The first four seconds of load on a new cluster have a p99 of 47 to 183 ms in both builds, which was not diagnosed.

At 10,000/s, one machine's disk was limited to 20 operations/s, a second was frozen and a third killed. No deadline was missed, the
slowest append took 864 ms, and the p99 of the whole run was 21 ms. On loopback, where waits should stay below the 0.5 ms minimum, two runs on busy cores
showed no consistent change: p50 0.82 and 0.69 ms before and 0.51 and 0.65 ms after with one append at a time, and 1.8 and 1.4 ms
against 2.6 and 1.1 ms at 20,000/s.

**Fewer peers** stay rejected. In the controller's model, with 16, 12 and 8 peers as the target, losing 5 of 100 nodes, with about 746
replicas, caused 584, 801 and 1,240 copies in 90 s. The least loaded leader had 0.90, 0.87 and 0.84 of the mean. With 8, the tests of growth, of
leader balance and of an alternating load fail. 12 was not timed on machines.

## Packet loss

With 20% loss on one of 6 machines, 421 of 100,000 appends missed their deadline, 393 of them on logs that it led. Their p99
stayed between 250 and 1,900 ms for the whole fault. Enough heartbeats arrived, so the node kept its leaders. A shorter
suspicion timeout would have traded that for false elections.

The node now reads its own retransmission counts, and is degraded if three quarters of its links retransmit 8%. A peer of the
lossy node sees one bad link, and a node that lost a zone sees at most half, so neither blames itself. On 60 machines the same
fault then missed none of 1,000,000 appends. The p99 of its logs was 1,090, 1,261 and 532 ms in the first three seconds, and at
most 18 ms afterwards. The slowest append took 1,740 ms, so the margin is small.

## 100,000 logs

10,000 of the logs got the load. The 1,008 nodes ran as 16 processes with `GOMAXPROCS=1` on each of 63 eight-core machines.

| | 60 nodes, 2,000 logs | 300 one-core machines | 1,008 nodes |
|---|---|---|---|
| From process start until all logs exist | 2.2 s | 26 s | 25 s, 20 s |
| Peers per node | 16 | 16 | 16 |
| Idle CPU of the median node, % of a core | 6.5 | 4.2 | 4.2 |
| Idle resident memory, median | 50 MiB | 341 MiB | 323 MiB |
| The controller's node, idle | 9.7%, 92 MiB | 16%, 832 MiB | 18%, 763 MiB |
| Reports to the controller, idle | 0.4 kB/s | 1.5 kB/s | 5.0 kB/s |
| Load | | 100,000/s: p50 20 ms, p99 157 ms | 10,000/s: p50 16 ms, p99 51 ms |

Memory follows the number of logs, not of nodes. After the load, the live heap on one of the 300 machines was about 90 MB, and 170 MB on the
controller's. The rest is the garbage collector's headroom. Under load the controller received 147 kB/s there and planned for
16% of the time. `weir status` took 1.6 s and `weir verify` 8 s.

| Loss, by SIGSTOP | Logs that kept a majority | The other logs' p99 |
|---|---|---|
| 1 of 300, the busiest leader | No miss; slowest append 1.6 s | 105 ms, and 116 ms over the whole run |
| 16 of 300, with the controller | Slowest append 3.0 s | 126 to 140 ms before, 100 to 229 ms during the repair |
| 51 of 1,008, with the controller (not verified) | Slowest append 1.0 s | 58 ms, against 51 ms without a fault |

On 300 machines the repair had not finished 55 s after it began: a round took 0.7 s, so there was one every 5 s, with at most
1,000 changes. Rounds then became cheaper and larger. With 1,008 nodes, every log that had a majority was whole again within
35 s of `--repair-after`.

## Second series

The machines were of the same kind, and each figure is again from one run. No verification found a wrong record.

### Ten minutes on 60 machines

At 40,000/s, 4545000 missed none of 24,000,000 appends: p50 7.3 ms, p99 22.4 ms, slowest 654 ms. The idle floor's p99 was 9.4 to
17 ms by generator, and 10.6 ms merged over 9,306 requests in a later measurement, so **the target of 16 ms is missed**. The first six
minutes included profiling and the first three experiments below. The p99 of single seconds was 15 to 30 ms, apart from a few. Each generator
read all 24 GB in 100 s, and `weir verify` took 3 s.

The tail follows CPU steal. Typically a sixth of the machines had 10 to 50% of a core stolen, and which ones changed within a minute. On
those, 8 to 37% of the fsyncs took over 2 ms, against 0.3% on the best, and 20 to 68% of the commits took over 8 ms, against 1 to 3%. Eight
leaders of 60 had most of the commits above 16 ms. In one 12 s run, the six generators with little steal had a p99 of 18.3 to 18.8 ms, and the
two with 20 and 24% had 23 and 28 ms. A node had 12,700 context switches a second, and two thirds of its CPU time was in the kernel.
Garbage collection and checkpoints were not among the profile's 90 largest entries. Logs with 5 replicas were not measured apart.

Variants alternated under one continuous load.

| Variant | Result | Verdict |
|---|---|---|
| 2 ms of timer slack on the Go runtime's monitor thread | 35% of a core instead of 47%, and the same commit latency | It needs a privilege. Socket calls now avoid waking that thread. |
| Nice -10; `SCHED_BATCH` | Commits above 16 ms: 0.3 to 1.4%; 1.0%. Unchanged: 0.3 to 0.7%. | No gain |
| No waits of frames or client batches | p99 24 to 44 ms, against 18 to 28 ms | Worse |
| Half of those waits | Mean p99 of 18 samples 19.5 ms, against 18.0 ms | Worse |
| `GOMAXPROCS` 4 instead of 2, with one shard | 18.0 ms against 18.8 ms; 20.5 ms against 22.2 ms in an earlier series | Adopted |
| Busy leaders leave nodes whose mean fsync is 1.5 times the median | 18.3, 16.7 and 19.6 ms against 18.7, 17.5 and 20.4 ms. Earlier, 17.6 to 21.1 ms against 19.1 to 21.7 ms. The same 42 ms at 120,000/s. | Adopted |
| The same at 1.2 times | 21.1 and 19.1 ms | Worse |

Avoiding slow leaders was expected to gain far more. The slow machines remain followers and generators, and the steal moves on.

Under a steady load, leader balancing kept transferring for six minutes, because its tolerance of 3% was below the noise of the
measured rates. It now stops at that noise. The effect on latency was not measured.

These faults ran with 4 threads, before leaders avoided slow nodes. No deadline was missed. **The 20 ms target is missed by 3 to 7 ms**,
except with slow apply. The victim's logs consist mostly of the busiest one.

| Fault | Slowest append, ms | p99 from 3 s after the onset: the victim's logs; the others |
|---|---|---|
| Killed | 77 | 23.8; 18.7 |
| Power loss | 776 | 23.5; 18.3 |
| Frozen | 718 | 26.5; 21.6 |
| Partition | 937 | 22.8; 18.0 |
| One way | 786 | 23.7; 18.2 |
| Slow disk | 107 | 24.9; 17.7 |
| Slow apply | 34 | 19.3; 25.2 |
| Zone cut off | 994 | 23.7; 22.7 |

A cell has p50 and p99 in ms, over 12 s, and none missed an append. The builds differ: 4545000, f56e126, and ba26e63 with 4 threads.
At 60 machines the generators began up to 5 s apart, which flatters the higher rates.

| Appends/s per machine | 6 machines | 15 | 60 |
|---|---|---|---|
| 667 | 6.8, 17 | 6.0, 20 | 6.8, 23 |
| 2,000 | 8.3, 17 | 11.3, 37 | 13.6, 44 |
| 3,333 | | 13.8, 48 | 20.4, 61 |
| 6,667 | 12.8, 30 | 19.7, 56 | 33.3, 99 |

So 400,000/s is carried, but only about 120,000/s within 50 ms, and **the rate per machine is not within 20%** across sizes. A machine
of the three clusters has 5, 14 and 16 peers, and 1, 2 and 8 generators, so the same appends travel in ever more packets.

### 288 machines with one core

100,000 logs, and 20 generators with three cores. The logs existed 25 s after the first process had started. The median idle node used
5.8% of a core and 335 MiB, while tokens were still being created. The floor was p50 5.6 ms and p99 12 ms. At 100,000/s nothing missed,
with a p99 of 220 ms in the first minute and 80 to 110 ms in quiet seconds later. A sampled machine was saturated: 31% weir, 29% tunnel,
10% disk threads and 23% steal. With `GOMAXPROCS` 1, 2 and 4 the mean p50 was 18.4, 15.6 and 15.0 ms, and the p99 too noisy to compare.

The controller and 14 other machines were then frozen. The repair of 16,090 logs took 24 s. The other logs' p99 by second was 77 to 467 ms
meanwhile, against 86 to 234 ms before it, and saving the catalog was 2 to 12% of a node's CPU time. `weir verify` took 19 s.

| Slowest append in the first seconds, s | Led by a victim | Followed by one | Neither |
|---|---|---|---|
| First run | 4.0 | **5.4** | 3.7 |
| A new controller contacts one node per 20 ms | 1.2 (one generator) | 2.7 (one generator) | 1.2 |

The stall began with the new controller. The catalog's voters share logs, so it is often the last follower of logs that have just lost
one, and within a third of a second it dialed 287 nodes and decoded 100,000 reports.

The second run was not clean. Of 359,000 appends to logs that were grouped as keeping a majority, 46 missed a deadline of 10 s, and
neither cause was confirmed. 36 missed at a steady 2 per second. The victims were still being refilled after the first run, so one log probably got
a second replica on them after the grouping. Ten missed 16 s after the onset, in a stall of 6 s. The controller's first planning then took
10 s instead of 0.4 s, its heap grew to 800 MiB, the catalog changed its leader, and the test ran `weir status` there. Faulting in a raised
heap goal took up to 1 s of CPU time in other profiles, so a machine with one core no longer does that. That change ran only on 21 machines.

Once, on those 21, `weir status` called 1 of 7,000 logs unavailable while 46 were moving. `weir verify` passed a second later. This was not diagnosed.
