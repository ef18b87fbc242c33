# Reads beside the appends

Two targets were missed: the p99 of `s3` (17.3 ms against 10), and readers that "do not move append latency". All runs here
had three nodes and the generator on 18 cores and one virtual disk, beside builds on the other cores. CPU steal varied from
0.3% to 19% between runs and moved the p99 more than most changes did, so the disk's traffic is the firmer evidence. It comes from
`perf record -e block:block_rq_issue -e block:block_rq_complete`, summed by process and second, beside `-timeline`.

## `s3`: the healthy nodes read their WALs

The suspects were all on the slow node: its WAL reads, copying forward, WAL growth and snapshot writes. That was wrong. Each
second with a p99 of 17 to 36 ms had a burst of *buffered* reads on the two leaders, 20 to 44 MB within 20 ms. Seconds in which
the slow node copied forward and little else happened had 4 to 9 ms.

With a full pool, hundreds of followers lack credit, and their leaders evicted each entry once it was applied. Then a snapshot
freed some of the pool, they all regained credit, and each needed a few entries from the last seconds. Those lie in every chunk of
the WAL, so each leader read about 100 MB. The kernel saw consecutive chunks and read ahead in requests of up to 4 MiB.

| Change | Leaders' WAL reads, MB/s each | Largest request | p99 (steal) |
|---|---|---|---|
| None, 95 s | up to 88, and up to 221 more that kernel workers issued for any node | 4 MiB | 18.5 ms (7.9%) |
| `FADV_RANDOM` on the WAL's buffered handle; 34 s with a node limit of 900 MiB | up to 135 | 256 KiB | 16.1 ms (4.9%) |
| Also keep payloads for followers without credit; the same run | up to 27 | 256 KiB | 5.9 ms (0.7%) |
| Also for paused followers (`catch-up-on-busy-disks.md`), all within 3/8 of the cache; 85 s | below 2 | 256 KiB | 16.3 ms (19%; 25.8 before the fault) |
| A later build with all of it, 110 s, default limits | | | 6.0 ms (0.1%; 4.1 before the fault) |

Smaller requests alone gained little, because four loads at a time still filled the disk. An earlier version cached for such
followers without a bound and without pausing them (`flow-control.md`), and the reaction had been to cache nothing.

Left as it is: the slow node reads 10 to 65 MB/s to apply 4, and copies forward up to 60 MB/s, in requests of 64 KiB, one at
a time. Copying later would need up to 900 MB more WAL, and those seconds did not stand out. When the fault ends, the node applies
its backlog at the speed of the disk, and the p99 is 28 to 48 ms for 2 to 5 s. That reaches appends only through a shared disk.

`s1-many-logs` had the same cause in part: about every 13 s the leaders read 70 to 90 MB each, when the slow node had briefly lacked
credit. With payloads kept there were no such reads, and the p99 fell from 9.8 to 7.3 ms (25 and 35 s; steal 0.8 and 0.3%). The rest
is the slow node's group commits of 8 MB, each of which occupies the shared disk for 5 to 7 ms.

`everyone-slow` needed no change. With apply at a tenth of the load, so that the pools fill within a short run, the p99 from 5 s after the drain
was 6.6 ms (steal 3.6%). The earlier 14 ms came from a run on crowded cores. Just after the drain the WALs remove their surplus segments, and
each discard blocks the disk for about 11 ms.

These runs were interrupted once they had printed their latency, so they did not verify their histories.

## `slow-readers`: the first two seconds

The 212 leaders that moved were not the readers' doing. Balancing moved them before the readers began, after the 512 MiB that
fill one log had made its node look busy. The steady state was not affected either: one second had a p99 of 64 to 129 ms, and the
next 12 to 36. In that time 500 stuck readers each fill a client window of 2 MiB.

| Change | p99 of the first second with readers (steal) |
|---|---|
| None | 64 ms (4.6%), 129 ms (8.9%) |
| No readahead on segments; at most two direct reads of 512 KiB in flight for all clients | 40 ms (6.9%); later 26, 38 and 63 ms (0.6 to 1.4%) |
| One read of 256 KiB in flight, with or without a pause of twice its duration | No better: up to 72 and 67 ms per 100 ms, from 31 and 44 |
| The same load on tmpfs | No better: up to 44 ms per 100 ms |
| A first response of 64 KiB, and two streams at a time that read a backlog | 10.8, 17.6 ms (1.0, 1.3%) |
| One stream at a time | 6.8, 9.9 ms (2.3, 0.7%) |

The second before had 3.4 to 5.9 ms. Pacing the disk further was a wrong guess, as the tmpfs run showed. An execution trace of
the readers' node had 45 to 135 runnable goroutines on 8 threads, and a collection every 150 ms. Go's scheduler has no priorities, so
the event loop and the append streams waited behind them. A stream's turn includes its trip through the event loop, so catching up
also slows down by itself when the loop is busy.

Two turns were chosen over one. With one, all readers of a node would wait for each other's disk latency, which on a network
volume caps them at about 250 MB/s together (computed, not measured). Unary reads take no turn: a client's round trip paces them.

Whole runs with two turns, as p99 without and with readers: 3.5 and 8.1 ms (10 s, steal 0.8%), 4.2 and 5.7 (6 s, 0.1%), 4.1 and 25.9 (6 s, 0.1%,
with the stall below), 13.3 and 18.7 (30 s, 11%), and 10.5 and 9.8 (40 s, 4.5%; p99.9 15.6 and 23.6). The short ones overweight the start.

What remains is the first 100 to 200 ms, with a p99 of 13 to 45 ms on quiet cores. It has a collection, and the higher figures are from a build that runs
3 or 4 threads until its next sample of the load. Two of four later runs also had one stall of 70 to 95 ms on a single node. The one that was
traced was on another node than the 500 readers', just after a collection, with the WAL's writer, the sweeper and the scavenger
all running without progress. Its cause was not found.
