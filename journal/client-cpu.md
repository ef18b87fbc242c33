# The CPU time of clients

## Problem

With 3,000 publishers, the loss of a zone stopped the cluster for good, and [each earlier attempt](many-publishers.md) had added a delay or a threshold. A profile of a
survivor showed no single cause: 30% in gRPC's handlers, 25% in reading connections, 9% in tunnels and 15% in the event loop. Half of the last was
`Node.Health`, which merges histograms on the loop and was called for each tunnel and each Kafka Metadata request. With 15,000 goroutines in one queue, heartbeats
were late, peers were suspected, and each election made the clients react again.

## Set-up

All figures are single runs with the Go client of ffa0747, keys and 1 KiB, unless stated. *Six nodes* have one core each on an otherwise idle machine, 200 logs and
3,000 publishers on 24 cores. *Three nodes* (1,000 publishers) and *one node* (3,000 publishers, one replica) shared a machine whose load was 40 to 70, and their
generators saturated under overload. Those runs differ by tens of percent, so only large effects count.

## Options

| Design | Verdict |
|---|---|
| Thread priorities for the peers' goroutines | Not built. A goroutine needs one of Go's processors before its thread's priority matters. |
| A fixed number of connections that are read at once | Not built. A read starts goroutines that outlive it, so the count bounds nothing. |
| Fixed rates for handshakes and notices (ffa0747) | Removed. They leave idle cores unused after a restart, and see no other work. |
| Grants while the runtime has an idle core | Replaced in 9bbb11ef: it [starved reads](#test-on-real-processes). The next three sections measure this version. |
| **Grants while the run queue is short** | Kept. Go 1.26 reports its running and runnable goroutines. Costs are rough constants, and need only keep their ratios. |

## What each change gained

| Change | Run | Before | After |
|---|---|---|---|
| The scheduler, with `Node.Health` off the clients' path (not measured apart) | Six nodes, 9,000/s, a zone killed for 10 s | 168,661 of 216,000 missed; 490 elections; 34 false suspicions | 21 missed; 70 elections; none |
| `GOMAXPROCS` follows a shrinking affinity, and the refusal comes after 1.5 s instead of 0.5 s (not measured apart) | One node | Under 500/s of 6,000/s | All of 32,000/s |
| Connections that have waited 0.5 s get a minor share, and the retry delay includes the wait | One node, 75,000/s | 250 to 12,000/s | 15,000 to 40,000/s |
| Cycles while appends wait for the CPU | Three nodes, 24,000/s | 11,700/s, and misses for 2 s after the end | No miss |
| Late gRPC calls are refused by their headers, reads after 250 ms | Three nodes, 90,000 lookups in 6 s | 6,000 served, 66,000 to 80,000 timed out | 22,000 served, 17 timed out, the rest `busy` |
| A waiting connection gets heartbeats, so that its client neither reconnects nor looks for a relay | Six nodes, 63,000/s for 30 s, then 9,000/s | 5,500/s at the end, and 1,000/s for the 6 s after it | 8,500/s, and no miss from 5 s after it |
| Grants for reads are a third as long beside appends, and nodes' connections that carry only reads count as reads (not measured apart) | Six nodes, 10 publishers, 15,000 lookups/s; two runs each | Appends' p99 13 to 20 ms; half of the lookups served | 7 to 13 ms, and 17 to 31 in the first second; 28% served |
| Newest handshake first, and accepts in groups of 16 | One node, all publishers restart with TLS | 400 to 800/s of 1,500/s | The same: no gain was shown |

## Against ffa0747

| Load | ffa0747 | Now |
|---|---|---|
| Six nodes, 9,000/s, a zone killed for 10 s and for 6 s | 78% missed | No miss |
| Six nodes, above the highest rate of 21,000 to 27,000/s | Under 20/s of 42,000/s, with elections | 8,500/s of 63,000/s, without an election |
| 15,000 lookups/s beside appends whose p99 is 3 to 5 ms; two runs each | p99 31 to 84 ms; all lookups served | As above |
| Three nodes of two cores, 10 publishers, TLS: median at 200, 20,000 and 80,000/s; three runs each | 0.9 to 1.1, 1.5 to 1.7 and 4.6 to 5.4 ms | 1.0 to 1.2, 1.6 to 2.0 and 4.2 to 6.9 ms |

## Left

The first item was [fixed later](client-overload.md).

- **Goodput under overload** is a third of the highest rate, and the aim was 90%. Plain gRPC fell to 550/s of 75,000/s on six nodes, and HTTP, whose generators were saturated, to almost
  nothing. Both still missed 5 s after the end, although no peer was suspected. At ffa0747 they collapsed too. A call that waits for up to a second on each of two nodes is served after
  its deadline, and a refusal costs over half of a success. Refusing unary appends after 100 ms, once one had waited for 700 ms, was worse: 1,000 to 3,600/s of 36,000/s on
  three nodes, against 1,600 to 20,000/s (two runs each).
- **Reads pay for the appends' latency.** Small grants batch fewer of them. Since 9bbb11ef that shows only near the highest rate.
- With TLS, the generator of ffa0747 needed 49 s instead of under 30 to read and append once for each of its 600,000 pairs of publisher and log. The slower reads are the likely cause. Its publishers'
  restart with TLS was therefore not measured again on six nodes; with the first version, 72% missed for the remaining 15 s, and over 99% at ffa0747.
- **Idle publishers.** 30,000 on twelve nodes take 467 MiB and 15% of a core per node. On one node with 4,500, half of 7% was the heartbeat that each stream gets every 5 s, and a quarter the sweeps.
- The 5 ms delay of a stream whose appends are refused stays. Without it, three nodes with 10 publishers acknowledged 71,000 to 84,000/s of 200,000/s instead of 83,000 to 96,000 (three runs each).

## Failures and wrong guesses

- **A fixed guaranteed share.** The first version granted a quarter of the cores whatever the queue. Real costs were three to five times the estimates, so that quarter was the whole
  core, and the run queue grew as before. The share now falls with the queue.
- **Refusals are cheap.** Not with thousands of connections: the read and the write cost more than the commit, and a refused Go client retries and looks its route up. With a
  refusal after 500 ms, a node that had once been late refused everything and stayed late. Serving late appends for longer was the cheaper way out, and not reading is the only cheap refusal.
- **Priority is free.** An event loop that always runs first runs once for each append, and sends a frame for each. A saturated scheduler had batched those by accident. Without
  cycles, six nodes served 2,600/s of 60,000/s and did not recover, although no peer was suspected.
- **Sleeping is free.** Connections that lacked memory each polled every 5 ms. They now share 5,000 polls a second. Streams with unread bytes each got a heartbeat every 50 ms, which took half of the granted time.
- **Appends that wait for the CPU looked like a slow network** to the classifier, which would move the node's leaders. They are no longer evidence.
  On 60 machines, nodes still called themselves slow, with client delays of up to two minutes. That was no shortage: an entry node took the delay of a request from its first append,
  whose send time forwarding had moved to the leader's clock. It now uses the first append that it leads. The run was not repeated.

## Test on real processes

Three nodes of one core each, without TLS, and the generator of ffa0747. Ranges are over three alternating runs, with four clusters at a time on 32 cores. The host withheld
1 to 230 s of CPU time in a run, so ffa0747 has the range of both series. Reads and lookups run beside 9,000 appends/s, for 5 s.

| Load | ffa0747 | d3601e33 | 9bbb11ef |
|---|---|---|---|
| 6,000 lookups/s: served | All | 24 to 26% | All |
| 10,000 lookups/s: served | All (three runs) | | 96.2 to 99.99% |
| 15,000 lookups/s: served; the appends' p99 | All in three runs, 99.97, 66 and 40%; 159 to 1,830 ms | 4%; 10 to 17 ms | 55, 71 and 100%; 48 to 75 ms |
| 8,000 reads/s on the publisher's connections: served; the appends' median | All; 5 to 24 ms | 48 to 76%; 43 to 191 ms | All; 5 to 17 ms |
| 16,000 such reads/s | All and 8 to 14 ms, but once 34% and 1 s | 11 to 17%; 415 to 455 ms | All; 9 to 27 ms |
| 2,000 unary appends in progress for 4 s: acknowledged; `busy` | 77,000 to 109,000; none | 26,000 to 38,000; 45,000 to 99,000 | 88,000 to 138,000; none |
| 1,000 HTTP appends in progress for 4 s | 23,000 to 49,000 | 36,000 to 43,000 | 42,000 to 53,000 |
| The nodes share four cores with 12 busy loops: served of 5,000 appends/s; of 1,000 reads/s | 41 to 100%; 80 to 100% | 85 to 99%; 53 to 98% | 55 to 100%; 52 to 100% |

There were three causes.

- **A core is rarely idle at a moderate load.** Replication fills it with small batches, which grow only under pressure. Reads then had 1/80 of a core and a third of the rare grants.
  Grants now fall in proportion to the run queue, and end at 32 goroutines per core. The shorter grants for reads are removed.
- **A call was charged with every wait since its socket was last empty.** A client with many calls in progress never lets that happen, so calls that took 0.1 s were refused for a wait of 1 s.
  A call now has the delay of its own bytes, as a streamed append has.
- **Nine reads in a row moved a publisher's connection to the class of reads**, and its appends waited behind them. An append now keeps it in its class for 1,000 calls.

The last two fixes are in all of these single runs. The overload is 63,000/s for 7 s from 3,000 publishers of ffa0747 on six nodes, after a zone was killed at 9,000/s.

| Quantum and run queue | Served of 15,000 lookups/s | Missed for the zone | Goodput in the overload's last 3 s | Elections |
|---|---|---|---|---|
| 0.8 ms, 0, shorter grants for reads | | 24 | 10,500/s | 64 |
| 3.2 ms, 0 | 24% | | | |
| **0.8 ms, 32** | 61% | 1 | 13,900/s | 64 |
| 3.2 ms, 16 | 71% | 14 | 6,800/s | 67 |
| 1.6 ms, 128 | 99.5% | 0 | 4,400/s | 180 |

The price is the appends' latency beside a flood of lookups: their p99 is several times the usual one, and the aim was twice. Refusing reads after 1 s instead of 250 ms removed the last `busy` at 10,000 lookups/s,
but served 6 to 11% of 24,000/s instead of 25 to 27%, so the limit stays. At 9bbb11ef, 3,000 current publishers at 9,000/s on six nodes, with a zone killed for 15 s, missed none of 360,000 appends (one run).

With TLS, 3,000 clients of ffa0747 warmed up on 200 logs and three nodes, and appended 6,000 records in a second. That took 11.8 and 12.2 s, against 9.6 and 11.7 s on ffa0747. **That second was still worse:**
14 and 6 appends missed instead of none, and the median was 23 to 53 ms instead of 7 to 10. The cause was not examined.

The loss of goodput also shows in virtual time, on a modelled core that is 30 times slower: 360 to 450/s of 2,400/s, where 800/s is sustained.

These showed no fault:

- At d3601e33, beside 30,000 appends/s: `weir read` of 120 MB, `weir verify`, `weir status` and `weir log create`. Also a Kafka producer at 20,000/s, read back.
- At d3601e33, a CPU quota, imitated by `GOMAXPROCS=2` and a stop for half of each 100 ms: no miss, and the latency of ffa0747.
- Unpinned nodes at 40,000 appends/s, 30,000 reads/s and 20 tailing readers: no miss.
- A token limited to 100/s, offered 1,000/s for 3 s by stream, gRPC and HTTP without retries: 395 to 410 acknowledged, and the log held as many records. Another token missed nothing.
  Kafka fetches still do not count toward the limit.

The main job on three unpinned nodes, each version with its own generator: 40,000 appends/s with keys on 2,000 logs, 15 s after 5 s of warm-up, all read back. Median and range of three alternating runs.
The versions differ by less than the runs, which follow the withheld CPU time.

| | ffa0747 | 9bbb11ef |
|---|---|---|
| Median, ms | 3.38 (3.17 to 3.52) | 3.75 (2.49 to 3.86) |
| p99, ms | 11.0 (9.5 to 14.1) | 11.7 (6.3 to 12.0) |
| Missed, lost or duplicated | 0 | 0 |
| CPU time of all nodes per append, µs | 118 (109 to 120) | 121 (106 to 131) |
| One append at a time: median, ms | 0.75 (0.65 to 0.90) | 0.76 (0.57 to 0.86) |
| One append at a time: p99, ms | 1.44 (1.15 to 2.52) | 1.38 (1.02 to 1.60) |
| An idle node, 2 s after the logs' creation, % of a core | 4.1 (2.9 to 4.1) | 4.4 (4.3 to 4.6) |
| CPU time withheld by the host in a run of 85 s, s | 109 (35 to 227) | 128 (1 to 163) |

Twelve seconds after the creation, on a busy machine, an idle node took 6.2% of a core at ffa0747, and 5.5 and 6.5% at d3601e33 (two runs each).

## Log output

A node wrote to stderr on the goroutine that logged, which can be the failure detector's. Messages now pass a queue of 1 MiB, also those of gRPC and the final error, and SIGPIPE is ignored.
Waiting for room would have kept every audit record, but lets a stopped reader stop the node. A Go panic still writes directly, so with a full pipe it hangs like a frozen node.
