# Keeping within the memory limit

## Problem

The budgets were chosen one at a time. As shares of the limit they are: entry cache and write buffer 9/32, backlog
metadata 1/4, idempotency keys 1/4, received requests 1/8, read responses up to 3/16, running reads 1/16, waiting
appends 1/32 and HTTP bodies 1/32. That is 1.2 times the limit, before connections. Other buffers had fixed sizes: 16 MiB
for each peer's queue, 32 MiB each for the WAL's frame and its copy of a segment, 32 MiB of inboxes, 16 MiB of loads
and 40 MiB of received requests. And above the receive budget each connection could still hold 1/256 of it.

## Changes

- The fixed buffers derive from the limit. Peer queues share one budget and one pool of buffers.
- Past 9/8 of the receive budget, a connection may hold only 2 KiB. That alone filled the budget with incomplete messages,
  and 278 of 800 appends timed out. Four connections at a time now get a lease to finish theirs, and none did.
- Lowering every share until the sum fits would waste most of the memory, because few budgets fill together. Instead the
  entry cache, the write buffer and admission shrink as live memory goes from 75% to 100% of the runtime's limit.
- The lowest limit is 128 MiB and 256 times the largest append. With 64 and 128 times, a node reached 139 and 135 of 128 MiB.
- A busy connection costs about 100 KiB in stacks and gRPC buffers, so those buffers and the number of connections
  shrink with the limit, and 48 MiB instead of 32 stay outside the runtime's limit. Before that, the full size of the scenario
  `memory-limit` reached 261 and 271 of 256 MiB. Huge pages were the wrong suspect: without them it reached 281.
  It then reached 249 and 276, for the reasons under "Many connections".

## Results

Peak resident MiB of the worst of three nodes under overload, on tmpfs and a crowded machine. One run each, before the last
change above.

| Limit | Load | Before | After |
|---|---|---|---|
| 128 MiB | 256 KiB, 2,000 logs, a frozen peer | 199 | 107 |
| 128 MiB | 500 KiB, 400 connections, slow disks | | 118 |
| 128 MiB | 100 B with keys, 400 connections, slow apply | | 116 |
| 256 MiB | 256 KiB, 1,200 connections | 371 | 224 |
| 256 MiB | 1,000 KiB, 1,250 connections, slow disks | | 248 |
| 1 GiB | 1 KiB, 2,000 logs, a frozen peer | 699 | 798, at twice the goodput |
| 1 GiB | 64 KiB, slow apply | 809 | 809 |
| 1 GiB | 256 KiB, 3,000 connections, a frozen peer | | 808 |

The bound rests on feedback and on a margin, not on a sum. Connections, readers and a follower's backlog metadata do not shrink
under pressure. At 128 MiB the fixed costs leave little room, and overload costs much goodput: 110 appends/s against 399 in the first
row, though with other runs beside it.

## Many connections

Runtime metrics every 40 ms and a heap profile at each peak showed three kinds of memory outside every budget.

**Fragmentation** broke the scenario `memory-limit`. At a peak of 254 MiB there were 116 live, 13 of garbage, 39 of stacks, 20 of
executable, and 51 of empty slots in spans. A connection's long-lived objects are allocated among the garbage of its first calls, and
with a heap goal of five times the live heap each kept a mostly empty span in use: 43 KiB per connection. The runtime counts that
toward its limit, but the pressure signal did not. So the goal fell to the live heap, the node collected without pause, and 31% of the
appends timed out. Empty slots now count as used. And a collection starts whenever the process has gained one goroutine per 512 KiB of
the runtime's limit, so that later connections fill the same spans. That leaves 19 MiB of empty slots (`74cf325`).

A variant of the scenario found the other two: the same 1,200 connections send 8 KiB every 30 ms to one log. It still reached 266 MiB.

**Decoders.** On a node short of CPU, hundreds of streams were in the middle of a request, each with a decoder of about 100 KiB:
68 MiB, and 16 of request copies. Now 32 streams decode at once. That alone gave 252 MiB, because the memory moved to gRPC's queues.

**Received frames** took 107 MiB where at most 48 were counted. A message releases 1/16 more than its size, so the count drifts below
a queue that never empties. A connection now stops reading while one of its streams waits to decode, and that wait ends when the
connection is closed. This gave 225 and 237 MiB. gRPC also allocates a whole frame before it arrives, and the pool rounds sizes up and
keeps freed buffers, so the receive budget went from 1/8 to 1/16 of the limit (`73e6338`).

The earlier guess, that a closed connection returns its budget too early, was not the main cause. Its share was not measured.

| Limit | Load | Peak MiB before | After | Timeouts before | After |
|---|---|---|---|---|---|
| 256 MiB | `memory-limit`, 1,200 connections | 249, 276, 252 | 182, 180, 182, 181, 183 | 31% | none |
| 128 MiB | its small size, 400 connections | 99 | 80 | none | none |
| 1 GiB | the same with 5,000 connections | | 800, 803 | | 8%, none |
| 256 MiB | the variant with 8 KiB | 266 at `74cf325` | 196 | 72% | 37% |

All runs were on tmpfs and 14 crowded cores. At 30,000 appends/s on 500 logs, two alternating runs each with 4 and with 300
connections, the servers took 163 to 199 µs of CPU per append before and 163 to 187 after. p50 was 1.9 to 2.7 ms and 1.9 to 2.8 ms.

What is left: an append that waits in a socket cannot be refused, so a node that cannot read the offered load still lets some time
out. Connections that replace each other do not raise the number of goroutines, so only the pressure signal answers their
fragmentation. Neither that nor TLS was measured.
