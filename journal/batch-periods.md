# Batch periods on any network

## Problem

The event loop's [cycles](cluster-roofline.md) were at most two round trips long, so a fast network had none, and the [hint to publishers](load-batching.md) needed a commit latency above 2 ms.
Twelve two-core nodes took 250 µs per append at 60,000/s, with 4.6 packets and 0.19 fsyncs each.

All figures are from one quiet machine with 32 cores, on loopback, with `weir bench` and 1 KiB. *Twelve nodes* have two cores each, TLS and 400 logs; *three nodes* have six cores each and 2,000 logs.
A cell has the CPU time per append in µs and the p99 in ms, of one run of 3 s. Repeats of one build differed by up to 15%, so smaller differences decide nothing. [The manual](../docs/performance.md#cpu-time-per-append) has the alternating runs.

## Schedules

| Schedule | 12 nodes, 60,000/s, 10 publishers | 300 publishers | 12 nodes, 8,000/s | 3 nodes, 40,000/s |
|---|---|---|---|---|
| ffa0747 | 250; 22 | 235; 51 | 762; 24 | 103; 4.5 |
| The former cycles, forced to 4 ms on each node's own phase | 79; 21 | 131; 34 | 504; 15 | |
| Publishers send together, and cycles of 0.6 to 1.6 ms begin at the first input | 115; 16 | 168; 30 | 574; 12 | 66; 9.2 |
| **Three cycles per period, on the wall clock** (d216a73b) | 94 and 109; 17 | 165; 25 | 543 and 548; 9 and 11 | 62; 11 |
| The same, with a random phase for each node | 101; 17 | | 497; 9 | |
| Two cycles per period | 95; 25 | 143; 32 | 607; 16 | 59; 13 |
| Twice the period (three nodes: cycles that begin at the first input) | | | 616; 28 | 50; 15 |

**The guess was that a shared phase would halve the CPU time of free-running cycles. It did not.** It does make one fsync per period (0.029 per append instead of 0.048), and it shortens the p99 by a fifth to a third. But an
fsync was only 5 to 8% of the profile. Both schedules send two frames per peer in 8 ms, and packets with their wake-ups are half of the cost. The free-running cycles were cheaper by a sixth on this machine, with a
third fewer context switches, and missed the p99 of 20 ms. The shared phase was kept for its latency, and because it halves the group commits, which cost more on [the 60 machines](where-the-time-goes.md). It has not run on those.
Clocks that disagree cost nothing measurable here, and no answer depends on them.

With cycles that begin at the first input, the nodes' phases differed by a cycle, so a period still had 2.8 fsyncs.

`GOMAXPROCS` of 3, 2 and 1 instead of 4 gave 113, 103 and 90 µs against 109, with a p99 of 20, 27 and 63 ms. Spinning threads are therefore not the main cost.

Holding the frames of a follower that no commit needs gave 574 µs against 609 at 8,000/s. Such entries then caused an fsync of their own, so they now wait for the next writing cycle.

The cycles were first evenly spaced. At 15, 35 and 75% of the period, the p99 at 60,000/s was 15 ms instead of 17. They also follow the round trip, by which a publisher's appends arrive late.

The period first fell in proportion to the cores. Three nodes of six cores then had 4 ms at 40,000/s, with 58 to 68 µs and a p99 of 11 to 12 ms for any spacing of the cycles, where 10 ms is the limit. They now have 2 ms, with 78 µs and 7.4 ms,
and nodes of eight cores do not batch at that rate.

With 300 publishers on six nodes, removing the [CPU scheduler](client-cpu.md) gave a p99 of 26, 28 and 87 ms at 55,000, 70,000 and 90,000/s, against 24, 60 and 87. The middle step varies as much between runs, so this does not
explain why the p99 on busy machines was a quarter above that of ffa0747.

## Longer periods

The periods above left most of the allowed p99 unused in two rows. An open loop's ideal period is now rounded up instead of down. With it, the exponent of the cores went from 1.5 to 1.6, so that neither row is near a boundary.
Each cell is one run of 3 s on a quiet machine.

| Period | 2 ms | 4 ms | 5 ms | 6 ms | 8 ms | 10 ms | 12 ms |
|---|---|---|---|---|---|---|---|
| 3 nodes, 40,000/s | 74; 6.8 | **51; 9.2** | 49; 12.6 | 46; 13.4 | | | |
| 12 nodes, 60,000/s, 10 publishers | | | | | **74; 14.8** | 71; 19.4 | 70; 23.7 |
| The same, 300 publishers | | | | | **140; 28** | | 147; 110 |

The guess was that 12 ms would save a fifth. It saves 5%: from 8 ms on, the cost is per append and per publisher, not per period. Twelve nodes at 8,000/s now have 8 ms instead of 4.

Batching was suspected of the higher p99 of `s3` before its fault. Three nodes of eight cores at 40,000/s had 5.7 to 6.0 ms, and 5.7, 6.1 and 16 ms with batching switched off, so it is not the cause.

## Callers that wait for each result

No rate tells a load that should be batched from one that must not be. At 8,000/s, a node of twelve writes 2,300 entries a second, and one caller with one append at a time writes over 1,000. Both take a third of a core.
A closed loop loses throughput in proportion to any wait.

| Option | Verdict |
|---|---|
| An append that follows an answer of the same node does not wait (ffa0747) | Removed. It knows one caller of one node, and sends an eighth of an open loop's batches early |
| Switch batching off if the rate then falls | Not built. It oscillates, and each trial is a spike of latency |
| Compare the outstanding appends with their peak | Not built. An open loop with a long latency looks closed |
| **The client counts its submissions that follow no response**, against the time in which they could | Kept. In virtual time, two callers get 1,600/s with it and 1,030/s without |

The client states its verdict in each append, and a node batches if most are of open loops. Responses that leave no quiet time give no verdict, so many callers wait for a few periods every 10 s.

Those few were up to 25, because the node decided only every 100 ms. That was the p99 of 7.6 ms of 64 callers. A node now compares the verdicts after each period, and stops as soon as they have turned.
In virtual time, the p99 of 32 callers fell from 8.0 ms, in two runs of three, to at most 2.2 ms in 48 runs.

The opposite error made a test fail in 1 run of 35. The idle time before a load counted as quiet time without submissions, so nearly every open loop was first taken for a closed one. The unbatched responses
then left no quiet time in which to correct that. The time before a submission in quiet time no longer counts.

The first version also batched every load on a busy node, with a period of 2 ms. That took unary gRPC from 263 to 224 or 231 µs, but six nodes then served 16, 64 and 256 callers at 6,800, 16,700 and 37,700/s, against 9,400, 25,600 and 58,300/s
with ffa0747. A node cannot tell whether unary, HTTP and Kafka clients are closed loops, so they batch as before: on a slow network, or when they wait for the CPU.

## Work per frame

The profile of three nodes at 40,000/s, in percent of all samples. It is flat, and nearly every sample in Go code is a cache miss.

| Part | Share | Decision |
|---|---|---|
| Running replicas, with their prefetches | 31 | A replica runs for a commit whatever the form of the acknowledgement |
| Encoding, decoding and handling the responses of each log | 2, estimated | The most that one acknowledgement per frame could save. Not built |
| All copies in Go | 7 | No single one is above 1.8. Not changed |
| All checksums | 5 | Half is the first access to a cold payload. One checksum from the client to the disk would add protection and save about 2. Not built |
| Apply; checkpoints | 16; 7 | |

Three small changes were measured by their own functions' samples, in µs per append, on a shared machine where the whole took 38:

| Change | Before | After | Decision |
|---|---|---|---|
| Apply prefetches the next payload | 5.25 and 5.28 | 4.62 | Kept |
| The WAL prefetches the index of 32 logs at a time | 0.96 and 1.00 | 0.66 | Kept |
| The WAL prefetches the next payloads | 1.01 and 1.09 | 1.04 | Dropped |
| A leader runs once for its own write and its followers' responses | 11.57 | 11.36 and 11.45 | Dropped |

An append of that load runs its replicas about 11 times. Of 1,000 runs, 280 follow a write, 190 an append message, 120 a response, 90 a proposal, 100 a timer, 60 an apply and 30 a commit notice.
The later changes were measured with two clusters at the same time on the same cores. Their difference repeats within 2%, where runs in sequence differ by 10%.

| Change | µs per append | Decision |
|---|---|---|
| Four together: a leader handles its own write in the run of the responses; timers run after the answering cycle; appends are submitted through pooled arrays instead of 15 KB of stack; health reports are passed by reference | 74 to 71, twice; 139 to 133 with 50 publishers | Kept. Each alone is below the resolution. The last two had 2.8 and 1.1% of the samples |
| Profile-guided optimization, again | 65 and 64, against 64 and 69 | Dropped. The build takes 180 CPU seconds |
| Apply waits 500 or 1,000 ms instead of 200 | By the samples of apply, 3.5 and 4.6% of the whole | Dropped. It holds that much more in the entry cache, and delays uploads |
| Each node on one core instead of four shared ones | 52 against 58, in sequence | Not built. It shows what moving between cores costs, but a node cannot choose a core for itself |

## Result

Commit 20ee0604 has these changes, [polled lanes](polled-lanes.md) and [the released processor](io-uring.md). [The manual](../docs/performance.md#cpu-time-per-append) has its runs.

| Share of ffa0747's CPU time | Before | Now | Target | p99 in ms; its limit |
|---|---|---|---|---|
| 12 nodes, 60,000/s, 10 publishers | 40% | **32%** | 25% | 17; 20 |
| 300 publishers | 67% | **51%** | 40% | **31**; 20 |
| 12 nodes, 8,000/s | 75% | 40% | 55% | **14**; ffa0747's, which was 6.9 here and 15 to 19 in earlier series |
| 3 nodes, 40,000/s | 79% | **44%** | 40% | 9.5; 10. On a slower machine it was 10.4 to 13 |
| A round trip of 2 ms, and keys | | **94%** | 60% | |

The last row is not of the target's size, and the kernel had no `netem`. Six nodes shared four cores of a busy machine at 20,000/s, with `weir fault set --network-delay 1ms`. Both builds were patched to see that delay in their lowest round trip.
In turn, ffa0747 took 121, 126 and 113 µs, and f8d7dfc7 took 116, 114 and 107. Both batch there. The injection makes a goroutine for each write, and the scheduler was 22% of the profile.

What remains is flat. With 10 publishers the shard takes a fifth, and no function in it 3%. With 300, an append has a client exchange almost to itself, which costs 50 µs; those sockets could be polled as the peers' are.
One acknowledgement per frame and one checksum from the client to the disk are still not built.
