# Serving clients: append streams, forwarding and HTTP

## Append streams

A shard's event loop must never wait for a client, and a client that stops reading must cost bounded memory.

| Option | Outcome |
|---|---|
| One goroutine or unary call per append | Not built. Every append would pay for a goroutine wake-up and an HTTP/2 stream. |
| A bounded result channel per stream | Not built. When it is full, the shard must either block or lose a result. |
| Reserve a result slot before the append is submitted | Chosen. Shards append to a slice under a mutex. At 65,536 unsent results the server stops reading, and HTTP/2 flow control stops the client. |

A 5 s CPU profile of one of three nodes at 40,000 appends/s (2,000 logs, 1 KiB, data on tmpfs) puts 4.5% of the node's CPU in receiving, decoding and submitting appends, 4.3% in gRPC's socket reader and 4.7% in its socket writer. The reader and writer are mostly system calls, so a hand-written decoder would gain little at this rate.

### Stream window

Appends that wait in the HTTP/2 stream window age where admission cannot see them. Three nodes sharing three cores were offered 250,000 appends/s for 6 s, in alternating runs on a busy machine:

| Window | Acknowledged, thousands | Timed out | p99, ms |
|---|---|---|---|
| 8 MiB | 897, 885, 823 | 0, 0, 192 | 1613, 1656, 1682 |
| 1 MiB | 958, 844, 895 | 0, 0, 0 | 1504, 1478, 1498 |

The window was 1 MiB for a while. It is 8 MiB again, now that the server refuses faster than clients send: see `overload.md`.

## 5,000 connections

With 5,000 separate clients at 40,000 appends/s, three nodes acknowledged 586 a second, and the clients reconnected without end. There were three causes, fixed together:

- The limit was 4,096 connections per node. It is 6,553 at the default memory limit.
- Every stream had a ticker on each end and ten heartbeats a second: 150,000 messages and 600,000 timer wake-ups a second over three nodes.
- Each connection owned a 64 KiB read buffer, and gRPC's writer holds its 256 KiB buffer while it yields to other goroutines, which thousands do at once on busy cores.

| Heartbeats | Outcome |
|---|---|
| A longer interval with many connections | Not built. The client's silence timeout would depend on other clients. |
| Only in answer to a probe | Not enough. A probe waits behind a large request on a slow link, and the client would disconnect from a healthy node. |
| In answer to a probe, and every 100 ms while the connection has unprocessed bytes | Chosen. One goroutine sweeps all streams. An idle stream gets one every 5 s, which ends it after its token is revoked. |

The cost is that an idle client no longer notices a frozen node in advance: its next call to that node waits 500 ms.

A connection now borrows its read buffer only while that has bytes, also under TLS, and the write buffer is 32 KiB. After that, on 18 cores with data on tmpfs (single runs of 4 s):

| Clients | Missed | p50 / p99, ms | Peak memory per node | Servers' CPU per append |
|---|---|---|---|---|
| 5,000, 40,000/s | 0 | 1.4 / 12 | 605 MiB | 255 µs |
| The same, two later runs of 5 and 6 s on a busier machine | 0 | 3.5 / 169, 4.3 / 705 | 714, 750 MiB | 242, 262 µs |
| The same with TLS, which saturated the 18 cores | 3 | 115 / 578 | 806 MiB | 305 µs |
| 5,000 on one log, 15,000/s | 0 | 2.7 / 15 | 693 MiB | 553 µs |

A TLS connection with its stream holds about 25 KiB of stacks and 25 KiB of heap. Each append is then a message of its own, so system calls set the cost.

The high p99 comes mostly from the first second. In the one run that was traced, a collection took 0.5 s in the generator, which holds all 5,000 clients, and 0.1 s in a node, with its 25,000 goroutines. A longer run with the clients on other machines is needed to separate the two.

With a tailing reader on each of the 2,000 logs (one run of 10 s), nothing was missed, and append-to-reader latency was 1.4 ms at p50 and 14 ms at p99. The readers connect during the first two seconds; after those, each second's append p99 was 2.7 to 6.2 ms.

## Buffers

gRPC's default pool has no size between 32 KiB and 1 MiB, and clears a buffer's whole capacity at each use. Both ends now use a pool with four sizes per power of two that clears nothing. Its gain was not measured by itself.

A hand-written decoder for appends was considered again and not built: at 400,000/s, decoding is 1.1% of a node, and all of gRPC with the stream's handler about 6%. TLS and tokens cost nothing measurable at 200,000/s: 54.2 against 54.0 µs per append on the servers, and 17.1 against 16.9 in the client (one run each).

## Forwarding unary calls

Any node must accept an HTTP append, including a node with no replica of the log. A forwarded write whose outcome is unknown cannot be sent again, because it may carry no producer and no idempotency key.

- **Trying each replica in turn** was rejected on paper: if the first replica is frozen, every append through that node times out, although the log has a healthy leader.
- **Probing** is what runs. The node asks all replicas at once, with a call that has no side effect, and forwards only to one that names itself as the leader. A frozen node cannot answer, so it is never selected.
- **A wrong guess:** the probe's result was first cached until a call failed. With the leader stopped by SIGSTOP, both nodes without a replica lost their next append to a 2 s timeout, 2 s and 4 s after the stop, when the log already had a new leader. Entries now expire 300 ms after the leader's last answer.
- A broken connection does not say whether the request left. gRPC fills the `Peer` call option only once it has opened a stream, so an empty peer proves that nothing was sent, and the write may go to the next leader.

A call that is forwarded between the moment a leader freezes and the moment it is replaced used to time out. Now a call without an answer looks for a new leader every 100 ms and goes there. To make that safe for an append without a producer, the node lends it one, from a pool of 64 per log; a new random producer for each call would evict those of real clients. Appends beyond the 64, and cursor writes, get `timeout` as soon as the leader changes. With 12 HTTP clients on three other nodes and the leader stopped by SIGSTOP for 3 s, two runs had no error, no duplicate and no loss in 5,213 appends, and the slowest call took 1.05 s.

When no leader answers before the deadline, the result is `timeout`, although nothing was proposed. `timeout` is always a true answer, and it keeps the errors of an append to the two that the promises name.

A call used to be proposed locally first, only to learn that another node leads. It now goes by the replica's published leader. Together with fixed flow-control windows between nodes (no ping per call) and gRPC's stream workers (growing stacks was 5% of a node), single runs on tmpfs, two thirds of the calls forwarded, with the servers' other changes included:

| | p50 / p99 before, ms | After | Servers' CPU before, µs | After |
|---|---|---|---|---|
| Unary gRPC, 20,000/s | 2.7 / 20 | 1.8 / 8.3 | 557 | 499 |
| HTTP, 10,000/s | 1.8 / 12 | 1.5 / 7.1 | 1,006 | 885 |

Forwarding over a shared append stream was not built: the forwarding call is 6% of a node, and its connection about as much again.

## HTTP

grpc-gateway can call a service in process, but that mode bypasses interceptors, so any check that is added to gRPC would silently not apply to HTTP. Dialling the node's own gRPC port would need a credential for itself. The gateway therefore uses a small `grpc.ClientConnInterface` that calls the generated handlers through the server's interceptor.

Unknown JSON fields are errors, against the gateway's default: a misspelled `idempotencyKey` would otherwise store a payment twice. A body is now parsed once instead of twice. A wrong guess, which the message of e69f134 repeats: that the gateway ignored a second JSON value in a body. It already refused one.

## Memory of readers and uploads

A shared byte budget for which readers wait lets a few stuck readers starve all others. Here nobody waits: a read gets an eighth of the unused budget, and at least 8 KiB. An HTTP body under 16 KiB needs no reservation, and larger ones get `busy` when their budget is exhausted.

The first version released a response's bytes when gRPC had queued it, so each stuck reader held one outside the budget. The codec now charges a response until gRPC frees its buffer. A read returns at least one record, however large, so at twice the budget large responses get `busy`, and at six times all do. Stuck readers keep their bytes until they disconnect, and meanwhile other readers get small pages.

gRPC has no hook between the socket and a decoded message, so received bytes are counted on the connection and released when a call has finished with its message. The count is approximate. Above a sixteenth of `--memory-limit` the large senders pause, and after one second the connection that holds most is closed.

## Garbage collection

Three nodes on one machine, 2,000 logs, 40,000 appends/s of 1 KiB for 10 s, data on tmpfs, alternating runs. Other work shared the 14 cores, so the latencies are only comparable with each other. No append was missed.

| `GOGC` | Collections on one node | p99, ms | Peak resident memory, MiB |
|---|---|---|---|
| 100 | 37, 33, 34 | 23.9, 39.9, 21.9 | 165, 176, 236 |
| 400 | 7, 7, 7 | 10.1, 14.7, 7.5 | 319, 316, 293 |

The default is 400, under a runtime memory limit of 80% of `--memory-limit`. CPU time did not differ by more than the noise.
