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
| **Grants while the runtime has an idle core** | Kept. Go 1.26 reports its running and runnable goroutines. Costs are rough constants, and need only keep their ratios. |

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

- **Goodput under overload** is a third of the highest rate, and the aim was 90%. Plain gRPC fell to 550/s of 75,000/s on six nodes, and HTTP, whose generators were saturated, to almost
  nothing. Both still missed 5 s after the end, although no peer was suspected. At ffa0747 they collapsed too. A call that waits for up to a second on each of two nodes is served after
  its deadline, and a refusal costs over half of a success. Refusing unary appends after 100 ms, once one had waited for 700 ms, was worse: 1,000 to 3,600/s of 36,000/s on
  three nodes, against 1,600 to 20,000/s (two runs each).
- **Reads pay for the appends' latency.** Small grants batch fewer of them, so a saturated node serves far fewer lookups than before.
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

## Log output

A node wrote to stderr on the goroutine that logged, which can be the failure detector's. Messages now pass a queue of 1 MiB, also those of gRPC and the final error, and SIGPIPE is ignored.
Waiting for room would have kept every audit record, but lets a stopped reader stop the node. A Go panic still writes directly, so with a full pipe it hangs like a frozen node.
