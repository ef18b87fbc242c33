# The ends of the append path, and inputs that nothing was tuned to

All figures are from three nodes and the generator on 18 cores of a virtual machine, while other work ran on its other cores and
shared the host. **Unless a cell lists several, each is a single run.** Steal was at most 2% where none is given. Peaks are steps
of 2 s from `bench/peers --rates`, on tmpfs unless stated, so that CPU limits show apart from the disk.

## Peak goodput

One log reached 343,000 appends/s and 48 logs 524,000/s, with no node near its cores. Each change exposed the next limit.

| Limit, from profiles | Change | By itself |
|---|---|---|
| TLB misses and page faults in the generator, whose queue holds up to 1 GB. A load from a queued append took 0.6 µs. | Huge pages in `bench/peers`, for every system | 48 logs: 524,000 to 579,000/s, with 13% steal in the second |
| Every log of a node took the session's mutex while its append was copied. | The session's sender encodes, and prefetches 16 appends at a time. | 48 logs: 579,000 to 705,000/s, with 13 and 17% steal. One log: 391,000 and 409,000/s, so no gain |
| Results competed with 12 submitting goroutines for a log's mutex. | Submitters queue on a second mutex. | Not separated from the row above: its own run had 24% steal |
| A busy log's 512 KiB messages exceeded the outbox's retained buffer and the receiver's read buffer. Growing the former again for each message was a fifth of the leader's loop. | Messages of 128 KiB, and prefetching of their payloads | One log: 428,000 to 588,000/s. At 560,000/s, p50 3.8 ms |
| A producer paused for 50 ms after each `BUSY`. | See below | One log on crowded cores: 128,000 to 245,000/s |

A window of 16,384 instead of 8,192 changed nothing on tmpfs (586,000 against 588,000/s). On the disk it gave 583,000 against
487,000/s, because a round trip is longer there.

### A stable state at 90,000 appends/s

Several runs with one log fell to between 81,000 and 134,000/s and stayed there, with idle nodes. **The first guess was the log's
mutex**, and was wrong: the state came back after that change. The leader's count of refusals showed the cause. An overloaded gate
admits about 35 ms of the commit rate that it measures. The producer ran into that limit, paused for the 50 ms that the refusal
asks for, and so lowered the measured rate and with it the limit.

A window of 256 or more now only halves, and then grows by an eighth per round trip instead of doubling. A smaller one still pauses,
because thousands of logs cannot back off enough by halving windows of one.

| Load | Pause | No pause |
|---|---|---|
| One log, 350,000/s, crowded cores | 128,000/s, 294,000 refusals | 245,000/s, 59,000 refusals |
| One log on the disk, 560,000 and 710,000/s | 164,000 and 459,000 | 321,000 and 583,000 |
| 200 logs, 450,000/s, crowded cores, alternating | 203,000, 356,000 | 320,000, 418,000 |
| 48 logs on the disk, 560,000 and 710,000/s | 364,000 and 434,000 | 324,000 and 532,000 |
| 2,000 logs, 630,000/s, alternating | 460,000, 525,000 | 444,000, 517,000 |
| 2,000 logs on the disk, 355,000 and 450,000/s | 291,000 and 375,000 | 273,000 and 303,000 |

So it gains with few logs, and may cost a little with 2,000.

### The collapse with 48 logs

It was reproduced on crowded cores: 500,000/s offered, and 9,000 to 17,000/s acknowledged. The guess that the timer's scan caused it was
mostly wrong: the scan was 6.5% of the client. The generator had fallen one deadline behind. It skipped only the appends that had
already expired, so it stayed there and sent each with no time left. It now fails an append that has less than an eighth of its
timeout left, and the scan ends at the first distant deadline. A later run with the generator 1.76 s behind acknowledged 294,000/s.

### What is left

On tmpfs one log reaches 588,000/s and 48 logs 705,000/s. The targets, twice the best peer, are 916,000 and 1,594,000/s.

- **On the disk the figures are lower and vary with the host.** One log gave 557,000, 583,000, 466,000 and, with 4 to 10% steal, 364,000/s.
  48 logs gave 532,000, 421,000 and, with 9% steal, 316,000/s. 532,000/s is 3.3 GB/s of writes. A new cluster's first step is the slowest,
  probably because its WAL is still being allocated.
- **One log is a pipeline of single goroutines.** At 380,000/s, before the smaller messages, the leader's loop took 0.66 of a core, its
  peer writers 0.38 and the stream's decoder 0.32. The loop copies each payload twice for each follower.
- **Goodput still falls by a quarter once the client has queued a second of appends**, from about 590,000 to 445,000/s in `weir bench`. Each
  callback then misses the cache twice, in its closure and in the caller's state, on the goroutine that receives results.

## Server CPU at the peak over 2,000 logs

The target is 25 µs for each append. Steps at the peak took 25 to 27 µs on tmpfs, at 444,000 to 525,000/s, and 30 to 37 µs on the disk,
at 273,000 to 375,000/s. Those steps include the growth of the heap and of the WAL: 2 s of a steady 400,000/s on tmpfs took 20.5 µs.

The profile of an overloaded run on the disk has no large item: the shards 24%, segment writes 12%, marking 10%, peer reads 8%,
allocation 8%, the append stream 6%, the WAL writer 5% and the runtime's monitor thread 5%. The server's end of the client protocol is
therefore not the cause.

| Attempt | Result |
|---|---|
| No pause after `BUSY` | 26 and 26 µs, against 27 and 25 |
| One allocation for the payloads of a message, up to 32 KiB | 26 and 27 µs, against 26 and 26, alternating at 450,000/s. Not kept: over 2,000 logs, most messages probably have one or two entries. |

## Varied workloads

From `bench/features -workloads` on the disk, in runs of 5 to 12 s. The first series had 1.4 to 6.8% steal and the second at most 0.9%.
The event loop and the WAL changed between them too.

| Workload, 40,000/s | p50 / p99 before, ms | Server µs | p50 / p99 after | Server µs |
|---|---|---|---|---|
| Plain | 2.1 / 5.3 | 152 | 2.0 / 4.4 | 128 |
| 100 B | | | 1.8 / 3.4 | 132 |
| 256 KiB, 500/s | 3.2 / 8.4 | 6,945 | | |
| 5 replicas | 3.4 / 19 | 251 | | |
| Uniform | | | 1.9 / 4.7 | 138 |
| Zipf 1.2 | | | 1.9 / 4.4 | 119 |
| A reader on every log | 3.4 / 21 | 192 | 2.2 / 6.2 | 192 |
| 2 cores for each node | 2.7 / 11 | 98 | | |
| 5,000 clients | 4.8 / 160 | 203 | 4.4 / 149 | 182 |
| Unary gRPC | 9.4 / 93, 1.9% missed | 247 | 7.3 / 45 | 257 |
| HTTP | 267 / 492, 9.6% missed | 290 | 168 / 327, 1.4% missed | 271 |

### 5,000 clients

The tail is the nodes' garbage collection. A node then has about 25,000 goroutines with 35 MB of stacks, and a live heap of 240 to 350 MB
under a goal of 550 MB. It collects every 2 to 5 s, each time for 130 to 150 ms with 300 to 700 ms of CPU time, over half of it in assists by
the goroutines that serve appends. Between collections p99 is 3 to 4 ms.

| Attempt | Result |
|---|---|
| `GOGC=400` in the generator, whose own collection took 0.8 s on crowded cores | p99 149 ms against 160, so the generator was not the main cause |
| All 8 threads for a node with many goroutines, where the load alone selects 3 | p99 47 and 47 ms, against 87 ms in the run between them and 149 ms earlier. Kept. |

Not tried: fewer than five goroutines for each connection, three of which are gRPC's.

### Unary calls

With the generator, HTTP at 40,000/s takes 16 of the 18 cores, so its latency there is a queue for the CPU. On tmpfs, 48,000/s had a p99 of
6.4 ms by gRPC and 45 ms by HTTP. The profile of HTTP at 25,000/s is flat: the scheduler 15%, the event loop 13%, socket writes 11%,
allocation 11%, the forwarding call 6% and JSON 5%.

| Attempt | Server µs per append, gRPC | HTTP |
|---|---|---|
| A call for each forwarded append, at 48,000/s | 213 | 220 |
| Forwarded appends batched on an append stream for each leader and token (92c36a3) | 205 | 203 |

At 30,000/s with 6 to 16% steal the same pair gave 280 against 289, and 326 against 277. On crowded cores two pairs gave 6% more and 20%
less. The streams were removed: the gain does not pay for a second path whose failures differ from the first's. Stripping the byte
order mark without a streaming reader saves 8 KiB of garbage for each HTTP request, and was not measured by itself.

## The sustained ceiling and the held rate

`bench/peers` compared a rate held for 60 s with a ceiling measured for 10 s, which is the host's cache (`sustained-rate.md`). It now
also writes for 60 s over as many distinct bytes as weir uses, and reports the mean and the worst 2 s.

Its search began with short steps far above what holds, which filled that cache, and then failed hold after hold with no pause. It now
uses only holds, brackets and bisects, and rests for 15 s after a failure.
