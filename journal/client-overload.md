# Clients that offer more than the CPU can serve

## Problem

At three times the highest rate, plain gRPC and HTTP clients got [almost nothing](client-cpu.md#left), mostly timeouts, and went on missing for 5 s after the end.

Unless stated, the figures are single runs of `bench/publishers -fault overload` for 8 to 12 s, with TLS and keys. Three nodes shared **one** core, so that five cores of generators
could overload them with real client libraries. The machine's load was 30 to 90, and equal runs differed by up to a factor of two. Only the kind of failure and the recovery are reliable.

## Causes

1. **A connection with a backlog never caught up.** A grant covers ten calls, and the next one waited for a whole turn of the queue, 500 ms or more. So a connection with 20 calls a second only got older.
2. **A refusal was charged like an append**, although a batch of them takes a seventh of the time.
3. **Forwarded calls waited a second time**, as one tenant among the tokens, and were refused after their first node had paid for them.
4. **HTTP/1.1 turns a wait into handshakes.** A client opens a connection for each request that finds its others busy, and closes one at each timeout. The node also decoded and forwarded a late request.

## Options

| Design | Result |
|---|---|
| A low limit of concurrent streams, or small windows | Not built. The calls then queue in the client, oldest first, so each is sent with its deadline nearly over. grpc-go computes `grpc-timeout` before that wait, so the node cannot tell. |
| Park a connection that has waited for 100 ms until a second has passed, and refuse its calls together (c7f81fd3) | All refusals, and recovery in 1 s. But it refused batches that were cheap to serve. |
| **A late connection keeps its age between grants**, and a refused call costs 5 µs instead of 30 | Kept. Other nodes' connections have a class of their own, which is never deferred. |
| HTTP: park as well | Mostly timeouts, for the handshakes. |
| HTTP: refuse after 100 ms | Mostly timeouts. Clients without a connection waited for handshakes, so the node saw no queue of requests. |
| **HTTP: refuse after 25 ms**, once one request has waited for 500 ms or handshakes have queued for as long | Kept. |

| 300 clients | Goodput/s | Refusals among the misses | After the end |
|---|---|---|---|
| gRPC at 12,000/s, before | 3,320, and falling to 2,050 | 19% | Misses for 6 s and more |
| gRPC at 12,500/s, parking | 2,480 | 96% | Misses for 1 s |
| gRPC at 12,500/s, with ages | 6,530 | Over 99% | Misses for 1 s |
| The same with [batching](unary-appends.md#batching-callers-that-state-nothing) | 10,500 | All | No miss; a p99 of 8 ms in the third second |
| HTTP at 8,000/s, before | 2,540 | None | Misses for 6 s and more |
| HTTP at 6,000/s, refused after 100 ms | 3,350 | 12% | Timeouts for 6 s |
| HTTP at 6,000/s, refused after 25 ms | 2,710 | Over 99% | Up to 8% refused for 4 s, while the node computed the handshakes of abandoned dials |
| The same with batching and less JSON work | 5,940 | All | No miss |

At the end, 200 Kafka producers got 47,900 of 48,000/s, and 500 Go clients of v0.3.0 all of 17,500/s. Both had their usual latency in the third second after it. Those were five and six times their normal rates, but hardly overloads.

On the modelled core, unary goodput at three times the sustained 800/s rose from under 450 to 830/s. That needed one more change: a socket without a descriptor is read before its wait, and the bytes that
arrived during the wait needed a second grant, and counted as new. HTTP connections had the same fault.

## The Go client

It writes less often while its entry node says that it is overloaded, and that is most of its goodput. The node said so until admission left that state, a second or more after the last refusal, and the
interval then halved with each response. At 21,000/s from 500 publishers:

| The node says "overloaded" | Goodput/s | Normal p99 from |
|---|---|---|
| While admission does; the interval halves | 8,040 and 12,130 | The fourth or fifth second |
| Only after a wait of this connection; it falls to a quarter | 5,380 | The fifth or later |
| **For 200 ms after any refusal; it falls to a quarter** | 7,940 and 8,710 | The fourth second |

## The rows of the target

At half the size: 1,500 cold Go publishers on three nodes of one core each, with one generator on three cores. That generator needs about 1.5 ms for a connection, and fell behind by over a second in many starts.

| Case | Result |
|---|---|
| One of the three nodes frozen, killed or cut off at 15,000/s | No miss from the fault on. Two of the three runs missed in their cold start, with the generator 1.5 s behind |
| Cold starts at 4,000/s with a timely generator, five runs | No miss; a p99 of 320 to 450 ms in the first second |
| All restart, two runs | No miss, and 145 |
| Power loss for 2 s; also with 3,000 logs and five repeats | No miss from 2 s after the start |
| Highest step within a p99 of 50 ms | 20,000/s, although lower steps had up to 68 ms. 12 publishers had 53 ms at 30,000/s. No miss up to 55,000/s |
| 60,000/s for 30 s | 38,600/s, but 7,700 in the worst second, with the generator 2 s behind. Half of the misses were timeouts. The p99 was 67, 106 and 36 ms from the third second after it |
| 7,500 key lookups/s beside 4,500 appends/s | Two runs served all, with an appends' p99 of 46 ms against 31 and 35. Four on a busier machine missed 43 to 87% of the lookups, and appends too; the generator was saturated in the two that were examined |
| 7,500 idle publishers | 380 MiB, and 4% of a core (1 to 7) |

A connection costs a node about 1.1 ms, of which the key exchange is 30% and the signature 6%. Dropping ML-KEM would save a seventh, and was not done, because it lowers security. A restarted process has no ticket to resume.

## Wrong guesses

- **A longer wait before a connection is late fills batches.** At 800 ms instead of 500, the late class ran out of time, and most refusals became timeouts.
- **Faster handshakes are harmless.** The first two of 400 publishers then got their answer before the node had accepted 43 connections, and connected to every node. A grant now accepts 64.
- **The nodes' garbage collector causes the p99 with thousands of publishers.** It was the generators', each of which stops 500 publishers at once. At 15,000/s on three one-core nodes the p99 was 56 ms,
  26 ms without the generator's collections, and 24 ms without any. `-generator-memory` turns the generators' off.
- **That can be the default.** The one run on 32 cores with it, of b624d173 against 20c15e00, had 15 to 57% of steal on both sides, which fell from run to run. The first use of memory is the suspect.
  Its last pair, at 15%, had 31,000 and 27,400/s of 108,000/s, where 36,000/s were just held. Neither recovered within 5 s. It shows nothing else.

## Independent test

All runs had three real one-core nodes with TLS, on a busy machine, and one Go `net/http` client unless stated.

- **A short stall left HTTP failing, as it also did with ffa0747.** The stall filled the connection limit with connections that then became idle. Later ones got 503, stayed open, and were the first that the client's pool reused.
  With a limit of 4,096 descriptors at 3,000/s, 360 to 880 appends/s still failed in each second until the run ended, 7 s after a freeze. The refusal now closes its connection, and the failures ended within 2 s of the freeze's end. Each side ran twice.
- **Shedding.** At 3,000 and 3,500/s, a freeze of 1.5 s caused no `BUSY`. At 4,000/s, one of 2.5 s caused about 500 in two runs of four. At 7,500/s, near the limit, a cold start fell behind for 5 s in two runs of three, and in one of three with 20c15e00.
- **Rate limits.** 900 Go clients shared a token that is limited to 500/s on each node. They got all of 1,000/s, and 1,500 of 4,000/s.

## At full size

Six one-core nodes and 3,000 publishers had a 32-core machine to themselves. Steal came in bursts of up to 26%, and the hosts of different series differed in speed, so only the pairs in one row compare.
At bc95e110, 90,000/s were no overload any more (16 misses in 15 s). Real overloads showed three collapses that outlasted their cause, none of which the runs on three nodes had shown.

| Load | Before | After |
|---|---|---|
| Go clients, 216,000/s | bc95e110: 39,000/s, falling to 15,000, and half of 18,000/s missed in the next 7 s | 87,800, 103,700 and 93,600/s |
| Plain gRPC, 81,000/s | 11,700, 11,000 and 6,800/s, falling to 3,000; 69 to 89% of 9,000/s missed in the next 5 s | 26,900, 28,900 and 32,300/s; no miss from 1 s after the end |
| 15,000 lookups/s | bc95e110: 38, 52 and 84% missed | [Below](#key-lookups) |

The figures of [performance.md](../docs/performance.md#3000-publishers) are of 6c92df3d or a commit with the same fixes, with these exceptions. One ramp, the 12 publishers' highest rate and three restarts are of bc95e110.
The run at 216,000/s and one of the gRPC runs had an earlier form of the limit on retries. The killed zone without TLS and the idle publishers had the shorter wait of [a frozen zone](#a-frozen-zone); at bc95e110 that zone caused no miss either.
v0.3.0 ran with its own generator for the killed zone without TLS, the ramps, the 12 publishers and single appends, and otherwise with the current one, because its own cannot begin cold.

### Go clients

The causes were counted with three nodes on one core of a busy machine, 500 publishers and 33,000/s. Equal runs differed by a factor of two.

| Cause | Fix | Gain |
|---|---|---|
| An append without a result for 1 s was repeated, 10,000 times a second. Each such timeout changed the entry node, and two changes opened a connection. A probe was late after 450 ms, although the heartbeats are 500 ms apart. Handshakes got 40% of the grants. | An overloaded entry node causes no repeat and no change, and is late after 900 ms (6c92df3d). | From 4,500/s to 6,100, 6,800 and 13,400; no connections beyond the standbys |
| A link's round trip took 1 to 2 s, ahead of admission, which said `steady`. Each of its requests waited for a decoding slot behind the publishers. Those waited for the forwarder's mutex, which hides them from the run queue, while each tick looked up the leader of every unanswered append. | Links have their own slots, a tick looks each log up once, a publisher's results share a response, and requests grow in pooled buffers (9d059858; not measured apart). | 8,500 and 17,300/s; round trips of 0.2 to 0.4 s; nearly all misses `BUSY` |
| At a latency of 1 s, most appends overlap another, and each pair of publisher and log registered: as many proposals as appends. | Under overload, a registration needs three overlapping appends (6c92df3d). | At full size, together with the fixes for gRPC: 73,100 instead of 43,100 of 108,000/s. None at 216,000/s, except that the misses ended after 2 s instead of 6 |

### Plain gRPC

Counted with four nodes on one core, 150 clients and 12,000/s.

| Cause | Fix | Gain |
|---|---|---|
| A forwarded call that took over 100 ms probed the log's other replicas every 25 ms, if the node had no replica or the stream had once paused. The cache of leaders expired per log after 300 ms, so slow answers caused more probes. Three nodes have every replica, and hid most of this. | Probes run only while the leader is silent, and a cached leader lasts while its node answers (0e52377a). | With six nodes on the core, the first half gave 1,100 instead of 600/s. The second removed most remaining probes, but no timeouts |
| Calls that arrived while their connection waited began with a delay of 0 at the next read. They were served over a second late, and about half of the commits were for callers that had left. | A backlog's delay includes the waits since the previous one's size was taken (c256442f). | The same goodput, 3,800/s. `BUSY` rose from 36 to 96% of the misses, which ended after 1 s instead of 3 |

### Key lookups

1. **Retries.** Each refused lookup was repeated every 150 ms, so the handshakes of a cold start began an overload that sustained itself. With a limit of 200 retries a second and node, 0 and 60 of 150,000 missed on a quiet host, and 54 and 28% with 9 and 6% of steal.
   That limit would also have made 10,000 refused readers start in over 10 s. The limit is now 16 retries in progress (73d5d24a). With it 0.1, 3, 9, 11, 29 and 43% missed, at 0.8, 2, 12, 7, 15 and 1% of steal. The two forms were not compared on one host.
2. **Read barriers share the cycles of a busy node** (119380f1, removed by 361c5041). It gained nothing: 6, 2 and 17% missed instead of 43, 0.1 and 11, and the appends' p99 was 101 to 223 ms instead of 75 to 364. The followers' answers wake the loop anyway.

The nodes are at 95% of their core in this row, so it is a matter of cost. With 60 publishers, or half of the lookups, none missed. A lookup takes a system call for its request, its response and each follower. It also reads and
decodes the whole index of the log's active segment, which was 6% of a node's profile after ten seconds, and grows with the segment. The retries after a timeout are not limited.

### A frozen zone

At 21,600/s, 4 s after a cold start, bc95e110 missed 0 to 9 appends in six runs, and the current code 0 to 4 in seven. Waiting 900 ms only after three reports of an overload gave 0 to 3 in six, and one worse recovery from 216,000/s, so it was dropped.
Most first errors name a call that timed out on one node. The suspect is a lookup of a route by one of the first publishers, which begin without an entry node and ask the nodes in turn.

### Independent test of these changes

400 Go clients used five real nodes as entry nodes, all on three shared cores. In two runs they offered 24,000 and 60,000 appends/s, half with keys, while a node was killed, frozen or cut off, or two lost power.
Of 2.0 million acknowledged appends none was lost, repeated or reordered, and none of 31,000 refused ones was stored. No append missed from 2 s after the end of a fault. The client of ffa0747 missed and lost none of 375,000 appends beside a freeze, a power loss and a partition.

- **A wrong guess: an overloaded entry node that is cut off keeps its publishers.** At 104,000/s, two runs missed 1,375 and 2 appends, and none from 3 s after the cut. With eddf70f0 they missed 9,543 and 24,666.
  At 60,000/s three of four runs missed none. One of the new code shared its cores with another test, was overloaded before the cut, and missed 41,656 until 3 s after it.
- **Forwarding without probes.** 32 callers sent unary appends through a node without a replica, while the leader lost only its followers, or its fsyncs took 6 s. None of 280,000 failed, and the slowest took 1.2 s.
- **The retries of all logs share one queue per node. Open.** In virtual time, a lookup that was refused once took 0.6, 6.2 and 18.7 s beside 100, 1,000 and 3,000 that the node kept refusing for another log.
  A limit per log would not bound an overload of many logs. A queue that serves the logs in turn would do both, and was not built.
