# A cheap unbatched append

## Problem

With 300 publishers, a connection carries about ten appends a second, so each append is a request of its own. It passed through six
hand-offs between goroutines, and each can wake a thread.

The figures are from one group of the 60-machine cluster at a tenth of its rate: six two-core servers, one eight-core generator, TLS,
200 logs, 1 KiB and Zipf 0.8. Steps took 6 to 10 s and were not read back unless stated. A pair of latencies is p50 and p99 in ms.

The earlier p99 of 72 ms at 40,000/s with 300 publishers was the limit of neither the servers nor the generators. Those short runs
measured each publisher's first append to each log. With registered publishers the same code has 17 ms at a tenth of that rate, and the
generator's send lag is below 1 ms. Registration already takes no commit, so nothing was changed there.

## Options

| Option | Verdict |
|---|---|
| A second connection with its own protocol | Not built. It doubles the handshakes and descriptors, needs its own authentication and limits, and its heartbeat says nothing about the connection that reads use. |
| A multiplexer below gRPC, chosen by ALPN | Not built. Without TLS, a client finds an old node only by a failed connection. |
| Messages between the HTTP/2 frames, while the stream stays a gRPC call | Chosen (1eee0c8). Tokens, limits, tunnels and the final status are unchanged, and no offer means plain gRPC. |

Pings were already off, and window updates come once per 2 MiB. The client's bare ACK of each response remains: its next request is later
than the kernel delays an ACK.

## Each change by itself

300 publishers, one run each. CPU is in percent of a core, for the median server's process and the generator's.

| | Server at 4,000/s | at 20,000/s | Generator at 4,000/s | at 20,000/s | Latency at 20,000/s |
|---|---|---|---|---|---|
| gRPC | 44 | 65 | 164 | 276 | 13, 41 |
| Framed, written by a goroutine at each end | 41 | 64 | 124 | 219 | 14, 43 |
| Framed, written by the submitter and the shard | 40 | 60 | 115 | 196 | 18, 40 |

The generator lost a core to steal in the last row. Two alternating pairs on one cluster gave p99 46 and 40 ms framed, and 53 and 56 ms with gRPC,
at 57 and 67% of a core. The guess that gRPC was the limit was wrong: the whole client path is a quarter of a server's CPU time, and
[aligned batches](load-batching.md#a-hint-from-the-server) gained more.

Three nodes and the generator on one eight-core machine, on tmpfs, without TLS. 0827880 against f0dade8, two alternating runs of 3 s:

| | Before | After |
|---|---|---|
| One append at a time, p50 | 0.65, 0.58 | 0.35, 0.34 |
| 2,000/s, p50 | 0.76, 0.62 | 0.49, 0.39 |
| 40,000/s, p50 | 1.23, 0.97 | 1.03, 0.82 |
| 40,000/s, p99 | 7.4, 4.2 | 6.5, 4.4 |
| 256 callers, appends/s | 59,000; 97,000 | 116,000; 120,000 |

A second machine gained less (0.62 and 0.73 to 0.51 and 0.52 ms), and nothing at 40,000/s. A third was five times slower than the
others. There 40,000/s got worse, from a p99 of 36 and 22 ms to 62 and 34, while 256 callers gained 40%.

## Found on the way

A write by the shard must never block. `crypto/tls` holds its write lock while its reader answers a key update, and that write can wait for
a client that does not read. `TryLock` therefore fails while any write is passing below TLS.

## Tailing readers

A reader waited on the shard, and then queued a second task to read. The commit now captures its records (a9e13bd). With framing, and a reader
on every log at 4,000/s, the time from append to reader fell from a p50 of 8.3 and 9.2 ms to 6.9 and 8.1. The two were not measured apart. Tail responses
still pass through gRPC's writer, which takes 2.5% of a core there, beside 3.4% in the handler and 12% in the WAL's writer.
