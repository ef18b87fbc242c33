# journal-21: memory outside every budget, and shares above the limit (partly open)

Recorded in [memory-budget.md](memory-budget.md) and [resource-limits.md](resource-limits.md). Connections and calls are still outside the shares.

## The count of received bytes drifted

It was estimated at the socket. Each finished call released 512 bytes and 1/16 too much, reads below 512 bytes were free, and a
cancelled call released nothing. A client could so hold uncounted memory, or be closed for bytes that were long freed.

The framing layer already sees each HTTP/2 frame. It now reports the data of each stream, and the stream's end, so the count is
exact. Kafka charges what its reader keeps. Tests: `TestFinishedCallsDoNotReleaseTheBytesOfOthers` and `TestCanceledCallsReleaseTheirBytes`.

## Unread responses were not charged

gRPC queued 64 KiB for each stream. Every stream now queues one charged response at a time (`TestUnreadAppendStreamQueuesOneChargedResponse`).
Three more members have only the measurements below:

- A finished call whose response waits for a flow-control window. Beyond the limits on calls, gRPC charges it to its connection, and HTTP/2 resets it.
- HTTP/2 requests, which have no connection of their own. Unread ones took 324 MiB of 128 MiB. Each now counts as four calls.
- Reads that were refused only after they had allocated their append. They are now refused first once every read would be.

By reading, a small HTTP response also kept its whole append in memory. It now gets a copy.

The cost is a map entry and a context for each call, and a few more counter updates for each message. With 128 publishers in a
closed loop on one node, streamed and unary appends each fell by about 5% (three runs of 4 s; one run of the baseline was disturbed and
left out). HTTP and Kafka were not measured.

## Peak memory

Resident MiB of one secured node with two threads, from one run each. The open file limit of 20,000 capped the connections at the
default, and each load stopped after 45 s. The runtime collects late, so about 85 and 700 mean no pressure.

| Load, up to the documented limit | 128 MiB | 1 GiB |
|---|---|---|
| Unfinished TLS handshakes of 48 KiB on all four listeners | 86 | 681 |
| Unfinished HTTP/1.1 requests with 3,000 headers, without a token | 83 | 697 |
| Unread calls without a token on the three client listeners | 89 | 525 |
| Idle connections with a token on the three client listeners | 83 | 570 |
| Unread tails of 400 KB records | 99 | 697 |
| Unread small unary responses | 87 | 694 |
| Unread append streams | 82 | 682 |
| Unread HTTP/2 reads of 400 KB records | 114 to 128, in three runs | 803 |
| Unfinished framed messages | 83 | 684 |
| Unread tunnels | 83 | 299 |
| Unfinished requests in pieces of 400 bytes, between health checks | 85 | 397 |
| Kafka requests behind a long poll | 83 | 686 |
| Seven of these together | **158** | 921 |

## The shares added up to 1.6 times the limit

[They now fit](memory-budget.md#shares-that-fit-the-limit). This was the state before, and the table above was not measured again.

The last row shows the effect. Lower shares would lower documented limits on connections, calls and Kafka requests, and were not tried.
Commit 077ae76 had raised the bound on the shares that cannot shrink from 3/4 of the limit to all of it, when it added those of
Kafka and tunnels to the table. `TestSharesWithoutKafkaAndTunnelsFitThreeQuarters` restores the bound for all the others.
`TestAllSharesFitThreeQuarters` applies it to all, and is expected to fail.

An independent test also reached 156 to 188 MiB of 128 with nothing but keyed appends to 2,000 to 2,700 logs.

## Failed attempt: shedding connections and calls (515aa1c)

From 110% of the runtime's limit, the node lowered its limits on clients' connections and calls, and closed the excess. With 1,200 connections, 3,600 tails
and full keys and producers, the peak fell from 133–161 to 91–108 MiB of 128. A first version, which refused from 100%, let no publisher in again.

The independent test filled the memory with retained keys instead, which shedding cannot free. With 80 connections at 20 appends/s, 10% of the appends then timed
out and over 70% of an operator's calls were refused, in 3 of 3 runs, for no gain in memory. None failed without the change, so it was undone.
