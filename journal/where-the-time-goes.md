# Where the time goes on 60 machines

**The question that one machine cannot answer.** On loopback a message is cheap and the nodes share one disk, so a profile there misleads. At full size, with TLS
and a key on each append: how far is an append from the hardware's floor, what do the machines do meanwhile, which are last, and at what load and number of publishers does it break?
The answer needs 60 two-core machines, and 10 eight-core ones for the publishers.

## Method

The set-up is that of [cluster-tests.md](../docs/cluster-tests.md): three zones, 2,000 logs of which a fifth have five replicas, 1 KiB, Zipf 0.8. Each column is
**one run**, of 15 s of warm-up and 30 s measured. On every machine a script read `/proc/stat`, `/proc/diskstats`, the processes' CPU times and `/metrics` twice, 28 s apart; three
nodes also gave a CPU profile. The network is a user-space tunnel, so a packet costs far more than on real hardware. A triple "a, b, c" is the median
machine, the 90th percentile and the last one.

**The limits.** Latency: `scale floor`, which makes an append's two round trips and one fsync on the idle machines, had a p50 of 5.9 ms and a p99 of 11.8 ms. An idle machine wakes
slowly, so a loaded one can be below that. CPU time is calculated from [the costs of these machines](cluster-roofline.md): 450 µs for a small exchange, 270 µs for an fsync and 46 µs for an
append's bytes. A node needs one fsync and five peer exchanges every 10 ms, and one exchange for each append, because no publisher has two for one node in that time.

## Commit ffa0747

| Publishers; appends/s | 300; 40,000 | 300; 100,000 | 3,000; 100,000 |
|---|---|---|---|
| Missed | 0 | 0 | **89%** |
| Read back | All | All | Not run |
| p50; p99 in ms, beside the floor's 5.9; 11.8 | 5.0; 24.9 | 12.8; 155 | 577; the deadline |
| Busy machine time per offered append; the limit, in µs | 1,700; 870 | 840; 650 | 880; 650 |
| Of that, in the node's process | 620 | 320 | 410 |
| **Phases, over the 60 machines, in ms** | | | |
| Arrival at the leader to commit, p50 | 3.1, 3.7, 6.3 | 6.6, 14, 350 | 38, 66, 207 |
| The same, p99 | 9.8, 17, 31 | 31, 106, 993 | 669, 1,117, 1,876 |
| Group commit, p50 | 0.5, 0.7, 0.8 | 0.7, 1.1, 3.1 | 1.1, 2.7, 4.9 |
| The same, p99 | 2.2, 3.9, 7.5 | 7.4, 20, 30 | 31, 82, 133 |
| To the leader and back: the p50 less the median machine's commit | 1.9 | 6.1 | 539 |
| **Share of the two cores, mean, in %** | | | |
| Computing: the node's user time | 11 | 15 | 22 |
| The node's system calls | 10 | 12 | 12 |
| Sending: the tunnel | 12 | 15 | 18 |
| Other kernel time, such as interrupts | 24 | 28 | 22 |
| Idle during a disk request | 9 | 5 | 1 |
| Idle, waiting for messages | 33 | 17 | 10 |
| Stolen by the host; on the worst machine | 1; 13 | 8; 27 | 15; 22 |
| **Per node** | | | |
| Packets sent; group commits, per second | 2,840; 990 | 4,390; 740 | 6,550; 230 |
| Time that the disk is busy | 21% | 22% | 12% |
| Goroutines; elections in 28 s | 1,720; 0 | 1,720; 0.7 | 15,300; 52 |
| The generators' idle time | 78% | 60% | 8% |

**The machines are busy, and mostly with packets.** Four fifths of their busy time are the kernel and the tunnel, and follow the number of messages and fsyncs, not the bytes:
an append costs 4.3 packets and 1.5 group commits at 40,000/s. The disks are never the limit.

**Why the last ones were last.**

- At 40,000/s, the two slowest had 13 and 11% steal. The third leads the busiest log, which alone is 3.3 times a node's share.
- At 100,000/s that log is 5,600 appends/s, and its leader gave away 52 of its logs. Its commit p99 was 334 ms. The two slowest machines had p99s of a second, and had waited for others: one had lost
  its links to three peers, and the other was rated degraded for its network, handed over all 39 logs and paused 15 replicas. No machine had failed. So the tail is the reaction to a
  busy machine, and it is ten times the queueing that started it.
- With 3,000 publishers, all machines were last. Misses began in the first second, with no fault. Unary calls (probes, lookups and reports) took 19% of the profile instead of 1%, and handshakes 7%, while the
  WAL's writer fell from 21 to 5%. The generators were saturated by the same reactions. A run of 3,000 publishers at 40,000/s never began, because the generator's first append to each log timed out.

**What stands in the way,** in order: the reactions of many publishers; then group commits and peer frames that are 7 to 10 times as frequent as a period of 10 ms needs; then one exchange per append. An entry node does not
remove the last: at 60 nodes it has 28 appends a second for each leader, so it adds an exchange unless it waits.

**The second question.** On six nodes an entry node batches well, and on 60 it may double the messages. Which path serves 3,000 publishers there, and does it hold through the loss of a zone?

## With entry nodes, commit edac4cba

Other machines, with a floor of 5.1 and 9.1 ms. The publishers began cold, and knew all 60 nodes. The runs followed each other on one cluster. Only the two with 3,000 publishers at 40,000/s were read back, with nothing lost.

| Publishers; appends/s | 300; 40,000 | 300; 100,000 | 3,000; 40,000 | 3,000; 100,000 | The same, direct |
|---|---|---|---|---|---|
| Path | Entry | Entry, then direct | Entry | Entry | `--direct-rate 1` |
| Missed in the warm-up; afterwards | 0; 0 | 3,798; 73 | 68; 0 | 2.0%; **2.7%** | 2.8%; 16% |
| p50; p99 in ms | **20; 81** | **40; 401** | 19; 100 | 191; 1,445 | 482; 1,855 |
| Busy machine time per offered append, in µs | 2,000 | 780 | 2,070 | 860 | 890 |
| Arrival to commit, p50 | 6.6, 10, 15 | 12, 27, 68 | 6.5, 11, 13 | 44, 60, 108 | 69, 84, 92 |
| The same, p99 | 31, 57, 61 | 63, 142, 248 | 31, 58, 105 | 128, 240, 253 | 232, 246, 484 |
| The node's user time; system calls; the tunnel, in % | 15; 12; 15 | 16; 12; 14 | 14; 13; 15 | 18; 13; 17 | 20; 12; 17 |
| Idle during a disk request; for messages; stolen, in % | 5; 21; 8 | 3; 22; 10 | 5; 18; 9 | 1; 11; 16 | 0; 7; 19 |
| Packets; group commits per node and second | 4,440; 590 | 4,320; 360 | 4,500; 570 | 6,080; 140 | 6,740; 70 |
| Goroutines; elections; hand-overs per node | 1,360; 0; 10 | 2,630; 0; 15 | 1,720; 0; 3 | 1,710; 0; 35 | 3,020; 0; 23 |

With 3,000 publishers at 40,000/s, one zone was killed for 15 s: 163 of 1,200,000 appends missed, 159 of them as it returned, and the p99 was 518 ms.

- **The collapse is gone.** At 100,000/s, 2.7% miss instead of 89%, with no election. The cost no longer depends on the number of publishers: the columns for 300 and 3,000 at 40,000/s are equal.
- **The entry path costs 1,600 more packets per node and second**, as predicted. For 300 publishers, which direct connections serve well, that was a regression: the p50 rose from 5 to 20 ms. Steal rises with the packets.
- **The last machines have more work.** At 100,000/s the median node led 1,270 appends/s and the 90th percentile 3,780, against 1,600 and 1,950 in the earlier run with 300 publishers. Nodes were rated
  degraded for their network 170 times in the six runs, and each time handed their logs to others.

**The third question.** Two changes answer that run: clients stay direct among up to about 600 publishers, and an entry node no longer reads a forwarded send time as a late append. Do they remove the regression and the hand-overs?

## With both changes, commit 3843d9bf

Other machines again, with a floor of 5.9 and 15.7 ms. The first and last columns were read back, with nothing lost.

| Publishers; appends/s | 300; 40,000 | 300; 100,000 | 3,000; 100,000 | 3,000; 40,000, a zone killed for 15 s |
|---|---|---|---|---|
| Path | Direct | Direct | Entry | Entry |
| Missed in the warm-up; afterwards | 0; 0 | 581; 1,210 | 884; **27** of 3,000,000 | 0; **1** of 1,200,000 |
| p50; p99 in ms | 9.6; 60 | 27; 336 | 175; 737 | 61; 460 |
| Busy machine time per append; the limit, in µs | 1,910; 870 | 870; 650 | 860; 650 | |
| Arrival to commit, p50 | 4.6, 8.4, 13 | 13, 32, 41 | 50, 68, 86 | |
| The same, p99 | 24, 53, 83 | 61, 126, 421 | 128, 235, 298 | |
| The node's user time; system calls; the tunnel, in % | 13; 12; 13 | 16; 13; 16 | 18; 12; 17 | |
| Idle during a disk request; for messages; stolen, in % | 7; 24; 5 | 3; 13; 12 | 1; 10; 17 | |
| Packets; group commits per node and second | 3,290; 700 | 4,820; 400 | 6,420; 110 | |
| Hand-overs per node; appends led per second | 3; 618, 745, 2,196 | 3; 1,553, 1,837, 5,443 | 3; 1,589, 1,866, 5,468 | |

The false verdicts are gone (3 instead of 170), the leaders stay balanced, and the misses of 3,000 publishers fell from 2.7% to 0.001%. The p99 is still 15 times the target of 50 ms. The machines are full: a tenth of their time is
idle, and a sixth is stolen. An append still costs 3.9 packets, which are the next cost to remove.

With 300 publishers, latency is twice that of ffa0747, and some appends miss at 100,000/s. The machines differ, and these had more steal.

**The fourth question.** Is that the machines, the nodes or the client? Twelve nodes with the same load and connections per node answer it, if the builds alternate on them.

## The same machines, alternating, commit 9bbb11ef

Twelve two-core nodes, 400 logs and 300 publishers that began warm, each run on a new cluster. Two runs each; every record was read back, and none missed. The machines were 68 to 71% busy in all, with 7 to 10% steal.

| Nodes; client | 8,000/s: p50; p99 in ms | 20,000/s |
|---|---|---|
| ffa0747; ffa0747 | 4.9, 5.4; 18, 16 | 9.2, 12.0; 37, 38 |
| New; ffa0747 | 5.0, 6.2; 14, 22 | 11.4, 12.9; 46, 45 |
| New; new | 5.4, 5.4; 22, 29 | 11.1, 12.5; 47, 46 |

So most of the factor of two was the machines. What remains is real: on a busy node the p99 is a quarter higher with either client, so it comes from the nodes, and the new client adds to the tail at the lower rate. Neither has been profiled.
