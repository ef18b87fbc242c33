# Entry nodes

Unless stated otherwise, the figures are from `bench/publishers` on one machine with 32 cores: six nodes on one core each, in three zones, with TLS,
200 logs, Zipf 0.8, a key on each append of 1 KiB, and 3,000 cold publishers at 9,000 appends/s. Every run was read back without a fault in the data. Each figure is one run.
Most runs shared the machine with a second one on other cores. Steal was below 2% unless stated.

## Problem

With 3,000 publishers, the loss of a zone failed over 90% of all appends, and so did a restart of the publishers. [Earlier attempts](many-publishers.md) delayed each
reaction. But a publisher still had a connection to every node, and found each new leader by itself, so the work of a fault grew with publishers times nodes.

## Two designs

Both ran on the same nodes, which already gave their peers the CPU first.

- **Direct, with budgets** (1ac09325, removed by 5af454f2). One token bucket per client, with jitter, paid for retries, probes, lookups, connections and tunnels. The overload of any node barred tunnels for 2 s.
- **Entry nodes** (815a05e3).

| Missed of 198,000 | Direct, with budgets | Entry nodes |
|---|---|---|
| Cold start, then one zone killed for 6 s | 111,589 | 0 |
| The same, frozen | 111,680 | 0 |
| Cold start, then all publishers restart | 115,580 | 0 |
| 15,000/s, with 45,000/s for 6 s (of 510,000) | 180,131 | 29, all in the cold start |
| Descriptors of one node | 3,600 to 4,600 | 1,500 to 1,900 |
| CPU time of the generators | 195 s | 65 to 100 s |

The direct design never finished its start before the fault: 18,000 handshakes are 3 s of each node's core, and no budget removes them. Its generators fell 4 to 5 s behind, so
they caused a part of its misses. Its budget was not tuned, and a fault after a completed start was not measured.

In virtual time, 400 publishers make these writes beyond one per append, in the 4 s after one zone is lost. The direct client is that of a small cluster, without a budget.

| | Direct, six nodes | Entry nodes, six or twelve |
|---|---|---|
| Killed, or cut off | 6,467 (killed) | 507 to 1,292 |
| Frozen | 5,222 | 1,637 and 1,696 |

## What an entry node does

| Option | Verdict |
|---|---|
| It owns the retries | Not built. It would keep every payload, need the client's rules for ordering and `busy` a second time, and lose that state when it fails. |
| It returns every failure at once | Not built. Publishers would poll during an election. |
| It holds a failed result until the log has a reachable leader | Chosen. It keeps 256 bytes, and the publisher repeats the append once. |
| One stream per token and leader, as for unary calls | Not built. With a token per publisher, that is publishers times nodes again. Each append carries its token's hash instead. |

A held result without a leader's address tells the client to try its standby. At first that also happened while a log had no leader at all, so a power loss made every publisher
open a second connection. A node that reaches all replicas now names itself.

The node decides who needs an entry node, so that a small cluster keeps the shorter path. It first counted only its append streams. The first publishers of a simultaneous start were then told to
connect directly, and those connections queued behind the others' handshakes: 400 publishers opened 504, and the direct ones were the last to be answered. Connections that await their handshake now count.

A new client used to connect to all its servers. It now tries one, which costs 0.9 s if that one is frozen: a queue of handshakes looks the same from outside. A delay of 1.9 s halved the misses of a
restart on an overloaded machine (109 and 134, against 259 and 515), but a frozen server would then cost a deadline. Four times the CPU share for handshakes changed nothing.

All tokens shared the queue of a link, and a rate limit counts only on the leader. So a token that was limited to one append per second made 4 of another's 10 appends `busy`, by
sending 125 MiB/s into a link of 40 MiB/s. A token now gets a third of the memory on one link, and the link half. Its appends still delayed the others by the length of that queue, 237 ms in that test.
Each link now applies the leader's rate limit too, which leaves under 20 ms. A token without a limit still delays the others, because most of the queue is in gRPC's window, where nothing can overtake.

## The cost

On six nodes, forwarding fills batches. On 60 nodes at 100,000 appends/s, an entry node has 28 appends a second for each leader, so an append costs nearly four messages between client and leader instead of two.
`WithDirectRate` makes publishers connect to the leaders in the background, and keeps the entry node for starts and faults. On 60 two-core machines at edac4cba, one run each:

| | ffa0747 | Entry nodes | Direct beside an entry node |
|---|---|---|---|
| 3,000 publishers at 100,000/s: missed | 89% | 2.7% | 16% |
| 300 publishers at 40,000/s: median and p99 in ms | 5, 25 | 20, 81 | |

So a few hundred publishers must not stay on the entry path. An entry node now estimates their number from its own share, and up to 600 connect directly from 10 appends/s on. That was not measured on
those machines. They still start through an entry node, because a node cannot tell the first of 3,000 from the first of 300. At 100,000/s, 300 publishers missed 3,800 appends while they changed paths.

With 1,500 publishers at 12,000/s on three one-core nodes, an entry node spent about 35% of its time on reading, answering and waking for its publishers, and about 5% on gRPC for its links.
The framing of the clients' streams would save only a part of the latter, and was not built.

## Appends without a number

A first append to a log took three round trips: a lookup, a registration and the append. It also left 200 bytes in the log's table of producers for 10 minutes, which 3,000 publishers on 10,000 logs
make 6 GB. An entry node now takes the log's name, and returns its route with the result. A keyed append that overlaps no other has no producer.

Its key deduplicates its retries, if the log's window is long enough. Nothing fences it, so its successor waits for its result or its deadline. Two overlapping appends give the log's appends numbers for a minute.
An append without a key still registers first, and a client without an entry node still looks its logs up.

A key first counted as protection for the whole timeout. It is not in three cases, each of which stored a copy or a refused append (`test/virtual/publishers/key_expiry_test.go`):

| Case | Fix |
|---|---|
| The application repeats a key near the end of its window. A retry is answered as a duplicate or a conflict, the key expires, and the delayed first attempt is stored, after its successors. | The result has the key's remaining lifetime. If an unanswered attempt can outlast it, the outcome is unknown. |
| The same, but a lowered window ends the key. | The leader refuses an attempt that was sent before the lowering. |
| The window is lowered and raised between two attempts. The node compared only the catalog's present window. | The leader checks the period for which the log has all keys. |

Extending a key at each match would have changed the replicated state, whose keys expire in offset order.

An attempt that names its log had no tie to that log either. After a deletion and a new creation, a delayed attempt or a retry stored the append again in the new log.
All attempts by name now carry one bound on the log's ID, so a log that is newer than the client's last response costs a lookup.

## Results

This is the table of 43e0ea1e; [later runs](client-overload.md#at-full-size) replace it. It includes the nodes' own changes, so only the comparison of the two designs above isolates the entry nodes.
The pause before writes to an overloaded entry node (35e21410), the appends without a number and the sampled reports were not measured apart.

| Case | v0.3.0 | With entry nodes |
|---|---|---|
| One zone is killed for 15 s, without TLS | 98% miss during the fault | No miss |
| One zone is killed, frozen or cut off, at 18,000/s | Misses at that rate without a fault | No miss |
| All publishers start at once | 82% miss in the first 20 s, with a frozen zone in 6 of them | Up to 511 misses in the first second; at 18,000/s, up to 6,000 in 2 s |
| All publishers restart at once | | 22 to 1,424 misses in the first second, in seven runs |
| All nodes lose power for 2 s | | No miss from 2 s after their start; from 3 s with 6,000 logs and five repeats |
| The highest step of 5 s within a p99 of 50 ms | 9,000/s | 24,000/s. From 18,000/s on, some steps have a p99 above 100 ms. |
| The highest step without a miss | 15,000/s | 54,000/s |
| 90,000/s for 30 s | | 62,600/s are acknowledged. The p99 is still 400 ms in the fourth second after it. |
| 30,000 idle publishers on twelve nodes | | 432 MiB, and 5 to 8% of a core after 40 s |

| | ffa0747 | be775d43 | 43e0ea1e |
|---|---|---|---|
| p99 in ms at 12,000, 18,000, 24,000, 30,000 and 36,000/s | 334, 1,795, then no result (steal 3%) | 26, 146, 41, 156, 196 (steal 3%) | 16, 109, 31, 136, 51 |
| 12 publishers: p99 in ms at 18,000, 90,000 and 108,000/s | 7, 31, 50 | 9, 31, and 9,856 misses | |
| One append at a time: median in ms, three alternating runs | 0.71, 0.71, 0.60 | | 0.70, 0.65, 0.64 |
| Misses when all publishers restart | | | 173; 0 at an earlier commit, with a longest append of 1.6 s |

## An independent check

A separate recording client and checker ran 140 to 300 concurrent Go clients against five secured processes, all on three cores, so the runs say nothing about latency. The clients mixed keyed,
unkeyed, conditional, pipelined and cancelled appends, and repeated keys near the end of windows of 1 to 4 s. Their sockets held bytes for seconds, and delivered them even after a close. Two nodes at a time were killed,
frozen, cut off, slowed, out of disk space or without power. The checker compared offsets, copies, order, refusals, conditions, conflicts and rights with the logs, and detected removed, repeated and reordered records.

| Run | Calls | Violations |
|---|---|---|
| Faults, before 713ca8ef | 66,349 | 4, all from an [expiring key](#appends-without-a-number) |
| Faults, with that fix | 336,788 | 0 |
| The same, with 434 changes of windows | 124,433 | 0 |
| The same, with every stderr blocked and the race detector in the clients | 34,173 | 0 |
| Two rolling upgrades from ffa0747, beside its `weir bench --verify` | 71,506 | 0 |
| Two of five nodes frozen for 26 s | 20,191 | 0. From 6 s after the freeze, six logs had no miss, and the other six missed most appends |

Five recreations and three forced recoveries under load stored no copy and no refused append. Floods of large and of small appends raised a node to 809 MiB of its 1 GiB.

## An isolated entry node kept its publishers

An entry node that finds no leader tells its publishers to stay if it reaches all replicas, since no other would find one. It judged that by its links, and a link without
appends stays ready when its path goes silent. If the tunnels had failed too, nothing replaced the link for a minute. A seeded run failed 19 times in 120 for that. A link now
counts only while its last poll was answered, and the same run failed 0 times in 120. Three directed whole-cluster tests did not reach the state, so its test is a unit test.

Two more seeds then showed a client that alternated for good between two entry nodes, both of which were cut off from the leader. It connected only if it had no standby,
so that an election costs no handshakes. Two failures within a second now cause one connection, with a pause that doubles up to a minute, because a log without a majority looks the same.

## Left

The first and the last item [no longer show at full size](client-overload.md#at-full-size).

- A restart of all publishers takes 1.2 to 2 s of handshakes on these nodes, and usually misses in its first second. Closing a client's other connections once one has answered (cec24802) showed no gain: 22, 601 and 1,424 misses, against 591, 1,016 and 421, with up to 3% of steal.
- The rate within a p99 of 50 ms is a quarter of that with 12 publishers. Each append still has a read and a write of its own at its entry node, which were a third of a node's profile. Every second step has a high p99; the garbage collector is the suspect.
- Twelve publishers reached one step less than with ffa0747, in one run. The cause was not examined.
- After an overload, the latency needs more than 4 s to recover.

## One connection to a node

The fault scenario `memory-limit` has 400 clients on nodes with a limit of 423 connections, and failed: an entry session and a direct one to the same node were two connections. Three fixes in turn each left
it failing, until the opens were counted by their cause. Reads opened a second connection; a standby was opened beside a direct session; and during a freeze `connectAlternatives` opened 130 more in a second. Now a timely entry
session replaces the direct one for calls, direct appends and relays. Two tests that expected the two extra connections now expect none.

One of about 20 runs then ended in a division by zero in `computeHedgeTime`, which read a flag twice while a dial completed. That race would have crashed a publisher. It has no test of its own, because the window is a few instructions.

## Finding an entry node while most nodes are faulty

Seed 123 failed once: three of five nodes were cut off or frozen, and a client needed 4.9 s to find one of the other two. A cut-off node held each append for 400 ms, although it had suspected the log's voters for seconds.
The client could also connect again to the node that it had just replaced, and each such try doubled its pause. `TestPublisherFindsAnEntryNodeInTimeWhileMostNodesAreFaulty` gives an append its default 2 s.

| Variant | Appends that timed out |
|---|---|
| Before | 20 of 80 |
| A node that suspects a majority of the log's voters holds an append for 100 ms | 9 of 100 |
| That, and the client prefers nodes that it has not tried for 5 s | 0 of 400, and the slowest took under 1.5 s |

No hold at all was rejected without a run. If a log has really lost its majority, all its publishers would then repeat their appends every 50 ms. They now do so about three times as often as before.

The [independent test of overload](client-overload.md#independent-test-of-these-changes) included this change, with up to two of five nodes faulty.
