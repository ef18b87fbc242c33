# CPU per append in the shards

## Problem

With 2,000 logs (Zipf 0.8, 1 KiB) at 150,000/s, an append cost 76 µs over its three replicas, 31 µs of it in the
shards. One log costs about 1 µs there. The profile was flat, and `perf annotate` put nearly every sample on the first
load of some structure: an append runs 6 to 10 times on replicas that are not in the CPU's cache.

The machine is a virtual one without hardware counters, and other work ran beside every measurement. Figures are from
`perf record` over 3 s on three real nodes, or from `BenchmarkAppendPath` in `internal/replica`, which varied by up to
a factor of two between runs. Most comparisons are one or two pairs of runs, so differences below 10% mean little.

## Changes

| Change | Measured by itself |
|---|---|
| Transparent huge pages for the heap (59d89b0) | 150,000/s: 76 to 57 µs in all, 31 to 21 in the shards; steal 7 and 12% |
| Commit notices after 100 to 150 ms on a 50 ms grid, instead of 5 ms (bdf58fa) | Benchmark, messages per append: 4.99 to 4.02 at 40,000/s, 4.02 to 3.35 at 200,000/s. Flushes: 10.1 to 8.8, and 6.9 to 6.0 |
| One allocation for a replica, its core and its sequencer; shared scratch buffers; prefetching (ec250e2) | Benchmark at 40,000/s: 15.6 and 19.6 to 10.5 and 9.1 µs. At 200,000/s: 13.6 and 13.0 to 16.1 and 8.8 |
| Prefetching in the shard, and keys inside the timer heap (6ab09f1) | 150,000/s: shards 20.0 to 14.8 µs; steal 2% |
| No composite literal in `Payload.Decode` (2515908) | Not measured by itself. The copy from the stack had 0.24 µs of samples |
| `flow.Ledger` (77b347d), shared entry arrays (67829a8), prefetching in the WAL writer (517df70) | Not measured by themselves. `SetBacklog` and `updateBacklog` fell from 0.58 to 0.22 µs; decoding stayed at 2.1 µs |
| Each replica runs once per iteration, while the next ones are prefetched (d8d9692) | 200,000/s: shards 16.0 and 16.7 to 14.7 and 14.6 µs; steal 1% |

## What did not help

| Attempt | Shards, µs per append |
|---|---|
| Plain loads instead of the prefetch instruction, which would need no assembly | 18.2 and 20.8, against 14.4 and 17.4 |
| `PREFETCHW`, on the guess that stores wait for ownership of the line | 14.5 and 15.9, against the same |
| `PREFETCHT1` | 18.1 and 16.2, against 15.0 |
| Half of the prefetches before a replica's inputs, half before its flush | 14.5 and 14.9, against 15.0 |
| Profile-guided optimization (ddae1c1) | The whole server: 51.3 against 52.0. The profile has 75 KB, and the first build with it took 170 CPU seconds |

## Huge pages

The kernel gave huge pages only on request, and the Go runtime never asks. `internal/goheap` advises one untouched
object and frees it. That took two corrections:

1. The first access to a huge page stalled its goroutine for 8.5 ms, because the host faults too. While the heap
   grew, that was the p99 at 40,000/s. A goroutine now faults pages in up to the heap goal (2a74265).
2. Doing so after every collection undid the runtime's scavenger. With a fixed `GOGC` the goal followed the swings of
   the live heap, pages were returned and faulted in again at a cost of 0.6 cores, and resident memory reached 978 of
   1,024 MiB. The goal now halves in a minute at most, and only a rise is faulted in (7f41453). Peak resident memory
   at 200,000/s fell from 880 MiB to between 730 and 800.

A first version of that pacing allowed 25% growth under pressure. In a run that fell behind, marking and sweeping
then took 18 µs per append. The minimum is now 100%, as far as the runtime's limit allows.

## Commit notices

A longer delay broke four tests, for two reasons that the code now names. A follower that is short of credit regains
it only by applying, so it must hear of commits soon. And a leader that has removed itself gets no message from its
successor: it had learned of the new term only because its next notice was refused. Both cases keep 5 ms.

## One log

Offered 450,000/s, one log fell to 4,000/s while the nodes were idle. The client's window of 8,192 appends carried
at most about 270,000/s, the rest queued in the client, and after two seconds every append left at its deadline. The client now
refuses an append that the queue would send in the second half of its timeout (5c5d44a).

A window of 16,384 changed nothing (183,000/s against 184,000/s). No goroutine of a node was near a full core, so the
guess is that the disk sets the rate; that was not confirmed.

## Result

Single runs of 7 to 12 s at ed0d84f, on three nodes that share 18 cores and one disk with the load generator. The CPU
time includes the heap's growth.

| Logs | Record | Offered per second | Acknowledged | Server CPU per append | Steal |
|---|---|---|---|---|---|
| 2,000 | 1 KiB | 40,000 | 40,000 | 145 µs | 0.2% |
| 2,000 | 1 KiB | 320,000 | 217,000 | 42 µs | 5.2% |
| 48 | 1 KiB | 400,000 | 281,000 | 26 µs | 9.7% |
| 1 | 1 KiB | 400,000 | 184,000 | 28 µs | 4.3% |
| 2,000 | 100 B | 600,000 | 512,000; the generator ran 2 s late | 21 µs | 0.2% |

## What is left

The shards take about 15 µs at 200,000/s, where 6 was the aim. About 4 of them wait for prefetches. A replica is 31
cache lines, `Flush` reads nearly all of them, and successive iterations run on different cores. Not tried:

- A `Flush` that skips the policies after an ordinary input, with the rest of the state in a cold part. Every policy
  would have to keep that flag right.
- Responses that are prepared with the write and sent without running the replica again.
- Payloads from shared blocks. Allocating them costs about 1.6 µs, but one stalled log would pin whole blocks, beyond
  the entry cache's count.
