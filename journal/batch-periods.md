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

Commit 20ee0604 has these changes, [polled lanes](polled-lanes.md) and [the released processor](io-uring.md). Its three runs alternated with ffa0747, at up to 2% of steal and without a miss. A cell has the median and the range, and *v0.4.0* is that commit unless stated.

| Nodes; appends/s | v0.3.0: CPU, µs | p50; p99 in ms | v0.4.0: CPU, µs | p50; p99 in ms |
|---|---|---|---|---|
| 12; 60,000 from 10 publishers | 255 (244 to 259) | 3.6; 23 (14 to 24) | 81 (77 to 83) | 10.7; 17 (16 to 17) |
| 12; 60,000 from 300 new publishers | 256 (254 to 257) | 14; 100 (73 to 127) | 130 (126 to 130) | 14; 31 (28 to 35) |
| 12; 8,000 from 10 publishers | 700 (667 to 772) | 1.8; 6.9 (6.8 to 14) | 279 (271 to 283) | 10.4; **14** (14 to 17) |
| 3; 40,000 | 111 (111 to 115) | 2.2; 5.2 (5.1 to 5.6) | 49 (47 to 51) | 5.8; **9.5** (9.4 to 9.5) |

| The last row otherwise, at 3e18fcbb; two runs of v0.3.0 | v0.3.0: CPU, µs | p50; p99 in ms | v0.4.0: CPU, µs | p50; p99 in ms |
|---|---|---|---|---|
| Unary gRPC | 264 | 2.5; 7.4 | 141 (135 to 152) | 8.2; 22 (21 to 25) |
| HTTP | 323 and 325 | 3.6; 24 and 30 | 261 (259 to 308) | 5.3; 20 (20 to 22) |
| What a tailing reader on every log adds | 37 and 40 | | 17 (10 to 24) | |

| Six two-core nodes with TLS and 2,000 logs; only the second row is of 20ee0604 | v0.3.0 | v0.4.0 |
|---|---|---|
| One append at a time: p50 in ms | 0.84 (0.81 to 0.98) | 0.81 (0.79 to 0.94) |
| 64 callers that wait for each result: appends/s; p99 in ms | 32,600 (31,800 to 32,700); 3.6 | 30,400 (29,900 to 31,200); 4.2 |
| 300 publishers with keys, in steps of 3 s: p99 in ms at 40,000/s | 34 (31 to 38) | 24 (23 to 26) |
| At 55,000/s | 30 (29 to 38) | 31 (28 to 61) |
| At 70,000/s | 48 (30 to 55) | 70 (50 to 196) |
| At 90,000/s | 73 (70 to 74) | 33 (32 to 94) |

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

## The release against ffa0747

Commit 28fb39a5 alternated with ffa0747 on a machine that ran nothing else. Its kernel had no `netem` either, so the row with a round trip of 2 ms was not run. Other tenants of the host took up to 37% of the CPU time during the first three of the six runs.
Every acknowledged record was read back. A cell has the CPU time per append in µs; the p50 and p99 in ms; the steal in percent, over 3 s that follow 2 s of the same load.

| Run, in order | 12 nodes, 8,000/s | 60,000/s | 300 publishers | 3 nodes, 40,000/s | Unary gRPC | HTTP | A tailing reader on every log |
|---|---|---|---|---|---|---|---|
| ffa0747 | 889; 8.4, 34; 31 | 168; 21, 49; 37 | **179,978 of 180,000 missed**; 35 | 109; 2.1, 5.1; 0 | 265; 2.5, 7.7; 0.1 | 320; 2.9, 24; 0.1 | 140; 2.0, 4.4; 0 |
| 28fb39a5 | 309; 10.7, 15; 1.4 | 126; 19, 36; 25 | 160; 17, 32; 13 | 64; 6.2, 13; 0.2 | 136; 8.8, 26; 4.5 | 260; 27, 155; 18 | 103; 8.6, 23; 1.3 |
| ffa0747 | 699; 2.0, 11; 1.3 | 167; 11, 23; 24 | 230; 6.4, 14; 12 | 108; 2.1, 4.5; 0.1 | 232; 20, 166; 24 | 314; 7.1, 40; 9.2 | 143; 2.2, 9.6; 0.1 |
| 28fb39a5 | 257; 10.4, 14; 0 | 68; 10.6, 16; 0 | 131; 14, 23; 0.1 | 53; 5.9, 9.5; 0 | 139; 7.7, 14; 0 | 247; 5.9, 26; 0.2 | 75; 6.8, 13; 0 |
| ffa0747 | 684; 2.0, 16; 0.1 | 249; 3.3, 30; 0.9 | 249; 11, 110; 0.1 | 107; 2.0, 4.8; 0 | 262; 2.6, 9.4; 0.4 | 322; 3.0, 22; 0.3 | 146; 2.1, 12; 0 |
| 28fb39a5 | 262; 10.4, 14; 0 | 66; 10.4, 16; 0 | 122; 14, 22; 0 | 58; 5.9, 10.2; 0.1 | 154; 7.7, 14; 0.4 | 258; 6.1, 29; 1.0 | 73; 6.5, 13; 0 |

The same runs then had six two-core nodes with TLS and 2,000 logs, a fifth of them with five replicas. After one append at a time for 2 s came
`weir bench --publisher-clients 300 --idempotency-keys --verify --stop-latency 100ms` in steps of 3 s. A cell has the p99 in ms, and the missed appends in parentheses.

| Run, in order | One at a time: p50 | 30,000/s | 40,000 | 55,000 | 70,000 | 90,000 | 110,000 | 140,000 | Steal in the steps, % |
|---|---|---|---|---|---|---|---|---|---|
| ffa0747 | 0.96 | 198 | 138 | 102 | 210 | 446 | | | 13 |
| 28fb39a5 | 1.05 | 40 | 69 | 66 | 108 | 1,089 (131) | | | 12 |
| With uploads | 1.14 | 89 | 65 | 105 | 110 | 272 | 716 (1) | | 9.5 |
| ffa0747 | 1.30 | 42 | 87 | 251 | 274 | 440 | | | 7.4 |
| 28fb39a5 | 0.90 | 37 | 23 | 23 | 41 | 64 | 875 (78) | 1,434 (39,823) | 0.1 |
| With uploads | 0.87 | 25 | 23 | 29 | 44 | 74 | 143 | 1,582 (138,324) | 0 |
| ffa0747 | 0.85 | 11 | 55 | 75 | 122 | 257 | 988 (107) | | 0.1 |
| 28fb39a5 | 1.00 | 26 | 28 | 42 | 34 | 83 | 769 (753) | 1,933 (174,438) | 0.1 |
| With uploads | 1.03 | 24 | 37 | 47 | 105 | 112 | 153 | 1,599 (208,425) | 0.5 |

The last step of each run is left out, because the stop interrupted it. It had a p99 of 0.5 to 1.9 s, and up to 165,000 misses. Uploads were encrypted, and went to SeaweedFS on a tmpfs with six cores of its own. A new cluster begins its backup about 10 s after `weir cluster init`, so those runs had
10 s of warm-up instead of 5, which may be why they missed less at 110,000/s. ffa0747 was much slower here than in the series above, where it held 70,000/s in two runs of three. So the ratio of about 2 rests on one quiet run of it.

The main rows were repeated on a second machine with c1007daf, which differs only in the restore. No append missed, and every record was read back.

| Run, in order | 12 nodes, 8,000/s | 60,000/s | 300 publishers | 3 nodes, 40,000/s |
|---|---|---|---|---|
| ffa0747 | 700; 2.6, 26; 0.1 | 239; 4.7, 16; 7.9 | 254; 6.2, 43; 6.8 | 110; 2.1, 4.7; 0 |
| c1007daf | 299; 10.7, 15; 0.2 | 81; 11.0, 17; 0.7 | 156; 16, 31; 13 | 70; 6.4, 13.8; 0.1 |
| ffa0747 | 689; 3.4, 26; 0.4 | 231; 4.7, 25; 6.1 | 221; 7.9, 26; 12 | 109; 2.2, 4.6; 0 |
| c1007daf | 314; 10.8, 15; 0.2 | 78; 10.8, 17; 0.1 | 143; 14, 22; 0.6 | 62; 6.1, 12.0; 0 |
| ffa0747 | 711; 3.0, 21; 0.3 | 222; 5.2, 18; 9.8 | 223; 8.4, 20; 14 | 119; 2.4, 5.5; 0.1 |
| c1007daf | 294; 10.6, 15; 0 | 76; 10.5, 16; 0.2 | 138; 14, 22; 0.6 | 61; 6.1, 11.6; 0 |
| Share of ffa0747's median; the target | 43%; 55% | **34%**; 25% | **64%**; 40% | **56%**; 40% |

Steal lowers the CPU time of ffa0747 at 60,000/s, probably because it then batches. Against its one quiet run, the two quiet runs of the first series took 27% and 51%.

Three nodes took 53 to 70 µs in these six runs, against 47 to 51 at 20ee0604, while ffa0747 stayed at about 110. The two commits were not alternated, so it is open whether that is a regression, the machines, or the warm-up of only 6 s.
