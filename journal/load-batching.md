# Batching that follows the load

All runs are on 60 two-core machines with ten eight-core generators, TLS, 2,000 logs, 1 KiB and Zipf 0.8. The exploratory runs on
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

A hint from the server is not built. The machine's idle time would be a poor signal: it is 0.84 of a core at 40,000/s and still 0.26 at
ten times that.

## 300 publishers

Nothing here helps them. At 100,000/s a connection carries 6 appends a second, so no interval batches anything. The latency was 31
and 294 ms, and 14 and 72 ms at 40,000/s. With routes looked up during the run, the server's waits gave a p99 of 252 to 327 ms,
against 270 without. In runs this short, many appends are a publisher's first to its log, and need a round trip to register. The next
steps are a registration that covers all logs of a node, and a framed stream in place of gRPC.
