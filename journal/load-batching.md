# Batching that follows the load

Unless stated, runs are on 60 two-core machines with ten eight-core generators, TLS, 2,000 logs, 1 KiB and Zipf 0.8. The exploratory runs on
this page are single steps of 10 to 16 s, and were not read back. A cell has p50 and p99 in ms.

## Where the time goes

At 400,000 appends/s, the median machine under v0.1.0 spent 0.61 of a core in weir and 0.32 in its network tunnel, lost 0.30 to
steal and was idle for 0.24. It made 36,000 context switches and 1,300 disk writes a second. At 20,000/s it already made
34,000 and 1,900: the cost follows wake-ups and packets, not appends. The profile of a loaded node is flat, with 22% in
system calls, 29% in the event loop and 14% in the WAL's writer.

The busiest log sets a limit of its own. At 600,000/s its leader receives 34 MB/s and sends 69 MB/s, and one TCP stream between
these machines has been measured at 66 MB/s.

## Fixed intervals first

To learn which wait matters, a throw-away build took each from a file. With groups of six, at 400,000/s and 10 publishers:

| Client's interval | Between replies | Between iterations of the loop | Between frames | Latency | Idle cores |
|---|---|---|---|---|---|
| Two round trips, as released | | | | 33, 124 | 0.26 |
| 8 ms | | | | 21, 66 | 0.39 |
| 8 ms | 4 ms | | | 21, 72 | 0.40 |
| 8 ms | 4 ms | 1 ms | | 23, 73 | 0.47 |
| 8 ms | 4 ms | 2 ms | 3 ms | 24, 63 | 0.60 |
| 8 ms | 4 ms | 1 ms | 3 ms, no deferred follower | 22, 62 | 0.49 |
| 14 ms | 8 ms | 2 ms | 4 ms, no deferred follower | 27, 66 | 0.70 |

The ring had 40 and 127 ms, with three replicas for every log. Groups alone were expected to gain more than they did. The client's
interval gives nearly all of the gain in latency. The waits in the server free CPU time, but their effect on the p99 is within the
noise, so none was kept. They may matter above 600,000/s.

## Self-clocking

The client times one append at a time for each node, and waits half of the smoothed latency beyond 3 ms between two writes, up to
16 ms. Its own wait is not in the sample, so the loop cannot feed itself. It gave 17 and 49 ms at 200,000/s, 21 and 71 at
300,000/s, 22 and 99 at 400,000/s, and 29 and 119 at 600,000/s. Without it, 200,000/s had 19 and 79 ms. The p99 at 400,000/s is worse
than with a fixed 8 ms, but came from another new cluster, in which one machine lost a core to steal. The two were not alternated.

The hint below has replaced this. The machine's idle time would be a poor signal: it is 0.84 of a core at 40,000/s and still 0.26 at
ten times that.

## 300 publishers

Nothing here helps them. At 100,000/s a connection carries 6 appends a second, so no interval batches anything. The latency was 31
and 294 ms, and 14 and 72 ms at 40,000/s. With routes looked up during the run, the server's waits gave a p99 of 252 to 327 ms,
against 270 without. In runs this short, many appends are a publisher's first to its log, and need a round trip to register. See
[framed-stream.md](framed-stream.md) for registered publishers.

## A hint from the server

These runs use one group of six servers and 200 logs, at a tenth of the rate, in steps of 6 s. The variants (0b6ad63, removed in f0dade8)
alternated twice on framed streams. A cell has the p99 of both runs, and the median server's steal in percent of a core.

| Client's rule | 10 publishers, 60,000/s | 300 publishers, 20,000/s |
|---|---|---|
| Half of the latency, as above | 61, 63 (on other clusters); 17 | 46, 40; 14 |
| The same, but no wait with fewer than five appends in flight | | 44, 39; 15 |
| Every 8 ms | 69, 53; 8 | |
| One frame in flight | 50, 42; 8 | |
| Two frames in flight | 52, 40; 12 | |
| When the node's clock is at a multiple of 8 ms | 48, 39; 4 | 25, 63; 1 |
| Of 14 ms | 46, 43; 2 | |

Self-clocking by frames is as good as alignment for few publishers. Only alignment helps those that have one append per request, since the appends of
different publishers then share a wake-up: the servers' idle time rose from 0.45 to 0.78 of a core, and the p50 from 12 to 13 ms. The 63 ms was not diagnosed.
These publishers share one machine and its tunnel, so part of the gain may be absent when each has its own.

The node chooses the period from its appends per core and its commit latency, so neither an idle node on a slow network nor a busy one on a fast disk
adds a wait. Periods are powers of two, so clients with different ones still meet. A caller that has just received its last answer never waits.

| Forced period | 0 | 4 ms | 8 ms | 16 ms |
|---|---|---|---|---|
| 10 publishers, 60,000/s | 46, 127 | 20, 56 | 19, 45 | 21, 41 |
| 300 publishers, 10,000/s | 9, 24 | 11, 22 | 12, 22 | 18, 29 |
| 300 publishers, 20,000/s | 15, 42 | 16, 37 | 15, 31 | 21, 39 |

The event loop's cycles do not replace the hint. With both, the p99 was 38 and 40 ms for 10 publishers, and 25 and 26 ms for 300. With
`WithBatchInterval(0)` it was 121 and 95, and 40 and 30. Beside the cycles, 16 ms was worse than 8 (40 against 34 ms), so that is the limit.
The client's minimum interval of 200 µs remains for nodes that give no hint.

## Result on one group

9327c59, one run each, all read back and without a miss.

| Load | Duration | p50, p99 |
|---|---|---|
| 10 publishers, 60,000/s | 60 s | 19, 44 |
| 300 publishers, 20,000/s | 60 s | 16, 34 |
| The same with a key on every append | 12 s | 16, 40 |
| The same with records of 64 bytes to 16 KiB | 12 s | 22, 96 |
| 300 publishers, 14,000/s; the busiest leader killed, then one frozen | 44 s | 14, 46 |

Short steps at 80,000/s and 30,000/s were above 100 ms. With a reader on every log at 4,000/s, the p99 was 13, 16, 18, 16 and 17 ms, beside
idle floors of 11, 11, 13, 11 and 10. That is 1.25 to 1.7 times, where the aim was 1.2. The p50 equals the floor's.
