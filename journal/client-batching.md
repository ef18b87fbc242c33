# Client batching and CPU time

## Problem

The first version sent whatever was queued as soon as its sender goroutine woke, and the load generator woke for every append. At 40,000 appends/s of 1 KiB over 2,000 logs, the process used 33 µs of CPU per append. The profile had 22% in `write` system calls, 22% in the scheduler and 14% in `AppendAsync`. The guess that batches would form by themselves was wrong at this rate: with three nodes, an append arrives every 75 µs per connection, which is longer than a write takes.

Encoding was not the cost. An append is marshalled straight into a pooled batch buffer through reused messages, so its payload is copied once before gRPC's own framing, and the client makes one allocation for it.

## Options

A minimum interval between writes to one node, and a 200 µs tick in the generator. CPU time of `weir bench` per append in µs, three alternating runs of 2 s each against 3 nodes on tmpfs:

| Generator tick | Batch interval | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| none | 0 | 14.2 | 16.9 | 21.1 |
| none | 250 µs | 12.6 | 13.6 | 17.9 |
| 200 µs | 0 | 11.8 | 14.9 | 14.1 |
| 200 µs | 250 µs | 14.1 | 15.0 | 14.2 |
| 200 µs | 1 ms | 11.1 | 13.8 | 14.4 |

These runs shared 14 cores with a load average near 50. Waiting for a core batches appends by itself, which is why the first row is far below the 33 µs of the quieter machine, and the latencies (p50 from 3 to 69 ms) say nothing about the options. The table supports only this: the interval saves 11 to 20% when appends arrive one at a time, and nothing that can be measured once the generator ticks.

## First choice

250 µs, counted from the previous write, because applications do submit one append at a time and a sequential caller whose round trip is longer never waits. A fixed linger would delay that caller on every append. Go's timers can round a short sleep up to about 1 ms in an otherwise idle process, so the setting is exposed (`WithBatchInterval`, `weir bench --batch-interval`). The comparison should be repeated on a quiet machine.

## At 300,000 appends/s

On the same overloaded cores, against one node with one replica per log, the process used 9.2 to 9.5 µs per append, the generator's payloads included. That is 2.8 cores. Neither side kept the schedule there (send lag up to 0.9 s), so this is a cost per append, not a demonstrated rate. With queues that deep, 12% went to scanning them for expired appends.

## Precise timers

An idle Go process waits for its timers in `epoll_wait`, which takes milliseconds, so both the generator's tick and the batch interval really were about 1 ms. `internal/pace` waits on a timerfd through the runtime's poller. `nanosleep` was rejected on paper: it keeps the thread, so the sender that the generator has just woken needs another one.

Unless stated, the figures below are single runs of 4 to 6 s: three nodes and the generator on 18 reserved cores, 2,000 logs, 40,000 appends/s of 1 KiB, data on tmpfs. Other work kept the machine's other cores busy, and p99 varied between 3 and 10 ms from run to run with equal settings, so only p50 and the CPU times compare. Rows within a group share their servers' version.

| Tick | Interval | p50, ms | Client, µs per append | Servers, µs per append | Steal |
|---|---|---|---|---|---|
| Go timer | Go timer | 2.02 | 35 | 187 | 12% |
| 100 µs | 250 µs | 1.81 | 52 | 191 | 8.5% |
| 100 µs | 0 | 0.87 | 53 | 218 | 3.8% |
| 100 µs | 500 µs | 1.15 | 50 | 202 | 0.9% |
| | | | | | |
| 100 µs | 100 µs | 0.73 | 55 | 199 | 0.2% |
| 100 µs | 250 µs | 0.82 | 59 | 184 | 0.1% |
| 100 µs | 400 µs | 0.99 | 54 | 167 | 0.3% |
| **250 µs** | **200 µs** | 0.76 | 48 | 187 | 0.1% |

The interval is now an average: a session may run one interval ahead, so a caller that submits at about that rate needs no timer in the client. The last row therefore has one timer instead of four. An append that follows the node's last answer is never delayed.

**The client did not become cheaper at this rate, but dearer**: 35 µs before, 48 to 51 now. Precise timers mean more wake-ups, and 45% of the profile is the scheduler parking and waking threads. With `GOMAXPROCS=2` the generator needs 36 µs at the same p50. The coarse timer had hidden that cost in the latency.

With a live heap of 6 MB the generator collected four times a second, with pauses of 0.2 to 0.6 ms. An unused allocation of 64 MiB gave p99 5.6 ms against 7.5 ms (one run each, on the disk). The commands now set `GOGC=400` instead, which also keeps a short command from collecting at all.

## 400,000 appends/s

With 100-byte records the generator fell 0.37 and 0.56 s behind, although it used only four cores. The profile had the map of unanswered attempts at 7.5%, all cache misses under the session's mutex, and threads sleeping on that mutex. With a ring buffer, and results decoded into reused memory, the highest lag was 9 ms and p99 16 ms, at 10.4 µs per append. The servers changed between those runs too.

At 800,000/s of 1 KiB the 18 cores are saturated, and a refusal is not the cost: receiving and refusing took 5 to 8% of a node, and the client's formatting of errors was not among its 26 largest entries. The generator fell 2 s behind there, and sent appends near their deadline. It now has a goroutine per 50,000/s; that case was not run again. With 1 KiB records at 400,000/s, the three nodes and the generator on those 18 cores acknowledged 313,000/s, with 20% busy, 1.6% timed out and a highest lag of 0.24 s.

## One append at a time

| Client | p50 on tmpfs, ms |
|---|---|
| Every append subject to the interval | 0.60 |
| Interval 0 | 0.50 |
| No wait after the last answer (later servers), two runs | 0.43, 0.52 |
| The same with `GOMAXPROCS=1` in the client | 0.44, beside the 0.52 |

An append passes through six hand-offs between goroutines in gRPC and the two ends of the stream. The last row bounds the cost of the client's share at about 0.08 ms. Sending from the caller's goroutine would remove one of them, and was not built. gRPC's reader and writer goroutines cannot be bypassed without another protocol.

## After a failure

A producer without a route or a session polled with a backoff, so a new client's first call slept two or three times. A lookup or a new session now ends those waits. A redirect to a connected node is followed at once, even after a long election; two redirects in a row still back off. With one of three nodes killed at 40,000/s on the disk, the slowest append took 45 ms (one run). It was 0.64 s. The servers changed too, and the client's part was not measured by itself.
