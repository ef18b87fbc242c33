# Limits on what clients can make a node hold

## Problem

The budgets of [memory.md](memory.md) counted encoded bytes in flight. They missed three things: what a request becomes once it is
decoded, what a small request makes the node build, and replicated state that grows over time. All figures below are single runs on
tmpfs and a crowded machine. "Before" is 2779beb.

| Load | Limit, MiB | Peak MiB before | After |
|---|---|---|---|
| One streamed append of 6 million records | 1,024 | 1,903; another client missed 291 | 320; none |
| `GetNodeStatus`, `Verify`, `GetRoutes` and `Append` with 0.25 to 2 million elements | 128 | 402, 278, 1,044, 530 | 41 each |
| 64 HTTP readers of a record with 400,000 headers, which 2779beb stored | 1,024 | 5,208 | 647 |
| 20,000 health checks that send no request | 128 | 244 | 57 |
| 1,000 unread `GetNodeStatus` of 2,000 logs | 128 | 553 | 78 |
| 100 append streams that read no result | 128 | 396 | 82 |
| 400 short-lived publishers on 2,000 logs | 256 | 336; 2 cores when idle | 193; 0.03 |
| 100,000 logs on three nodes | 1,024 | 1,054; 42% of a light load missed | Refused |
| The most logs that are accepted: 21,800, and 5,450 | 1,024, and 256 | | 727, and 174; none missed |

## Requests

One counter, built from the message descriptors, walks every gRPC request before it is decoded, so a new method or field needs no code.
A limit for each field was rejected for that reason, and because records and headers multiply. An append stream refuses only the
append concerned: ending the stream would make a client send it again, with all its neighbours.

Headers stay encoded from the store to the socket, also on a node that forwards a read. Charging decoded headers to the response
budget would have left a stored record of 500,000 headers larger than the whole budget of a small node.

gRPC itself still queues up to 64 KiB for each append stream whose client reads nothing.
That is not charged. Thousands of such streams were not measured.

## Producers

A producer cost 287 bytes in each log, and only an entry could evict it, ten minutes later. An idle log has no entries, so the memory
stayed for ever. The live heap was then above the runtime's soft limit, and the collector ran without pause: 92% of an idle node's
profile was `gcBgMarkWorker`. One array without pointers now takes 169 bytes, but no layout holds thousands of publishers times 2,000
logs. Something must be evicted early.

| Option | Verdict |
|---|---|
| A short idle timeout for all logs | Rejected unbuilt. With 300 publishers, most appends would register again, although the state fits easily. |
| The leader proposes each eviction | Rejected unbuilt. It costs an entry per log and second. |
| The leader commits a quota, above which any entry evicts producers that are idle for 5 s | Adopted. The quota is a power of two, so it seldom changes. |

Producers younger than 5 s are bounded by admission instead. A follower cannot refuse replicated state, so heartbeats carry each node's
room, and the leader takes the lowest. Entries of version 1 keep their exact results, which a hash computed on 2779beb checks.

Early eviction is affordable because a registration no longer commits. `PRODUCER_EXPIRED` claims nothing about other attempts, so a leader
may answer it from memory, with its commit index. The round trip remains. Removing it needs a begin mark that is valid for all logs of a
node, and so a new wire format. A client that has seen an eviction registers after 2 idle seconds. With 60 publishers on 2,000 logs at
256 MiB, the producers at their quota, and one node frozen and then killed, none of 360,000 appends missed, was lost or was duplicated.
The client of 2779beb lacks that rule, and 134 of its 288,000 appends timed out in the same test.

The budget allows about 33,000 new pairs of publisher and log per second and node at 256 MiB. That is computed, not measured.

## Idempotency keys

One log could take 16/17 of the budget. It now gets 3/4 of a larger one, which is the same number of keys, and each log has a
guaranteed share. A key stores its expiry and not its age, so a shorter window cannot expire old keys at once without risking young ones.
A committed cutoff ends all present keys one new window later.

5,000 chosen keys took 12.4 million probes. With a seed per process they take fewer than 50,000.
In three alternating runs of `BenchmarkSequence`, all changes together took a keyed append from 1.0-1.3 to 1.5-1.6 µs, and any other
from 45-87 to 63-96 ns.

## Logs

An idle replica takes about 8 KiB. The limit of one per 48 KiB is about the strictest that allows 2,000 logs, with some room, at 128 MiB. A creation is placed as
usual and then refused if a node is over its limit. Placing around a full node would silently give up zone diversity.
100,000 logs on 300 nodes need 1,000 replicas on each, which every valid limit allows; that was not run again.

## Other members

Found and bounded: results that a producer never acknowledges (up to 8 MiB per log), cursors (128 KiB per log), the table of refused
appends of an idle log, a stream's arrays after a burst, tiny records in a read, gRPC metadata and HTTP headers, `Tail` requests, tokens,
concurrent scrapes, and connections without a credential, which could keep nodes out. Metric labels hold no client input, and waiting
reads and tails had limits already.
