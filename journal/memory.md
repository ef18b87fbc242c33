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
  It then reached 249 and 276, so **the limit can still be exceeded** there. The cause is not confirmed. A connection that is
  closed for holding too much returns its budget before its memory is free, and the clients reconnect at once.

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
