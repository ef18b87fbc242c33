# One event loop, and fewer wake-ups

## Problem

At 40,000 appends/s (3 nodes, 2,000 logs, 1 KiB) an append cost about 200 µs of server CPU, half of it in the kernel,
and a node switched threads 21,000 times a second. Four independent shards each sent their own frames and WAL
batches, and every step of an append (reader, shard, lane writer, WAL writer) was a hand-off to another goroutine.
In a virtual machine each hand-off that wakes a thread costs about 8 µs of CPU and 20 to 100 µs of latency.

## Changes

| Change | Why |
|---|---|
| One loop runs all shards in sequence, with one frame per peer. From 512 inputs on, helpers claim shards concurrently | One loop is cheapest at low load, but one core is not enough at the peak |
| The goroutine that delivers a few inputs to an idle loop runs the iteration | Saves the hand-offs from the readers and from the WAL writer |
| The sender writes a frame of up to 64 KiB to an idle socket, without blocking | Saves the hand-off to the lane's writer. TLS records are collected first, so encryption cannot block |
| While a short group commit runs, messages wait for its end | They share a frame with the acknowledgements that it releases |
| Results of apply wait for the next iteration if one is near | The loop's goroutine was woken about 900 times a second |
| Due timers get half of an iteration | Commit notices of all logs expire together |
| At most 8 threads by default | Idle threads spin in the scheduler |
| Periodic tasks share one timer phase | Five tickers woke an idle node separately |

## Measurements

Commit a7ac265 on a 32-core virtual machine that ran nothing else, with one constant changed per row, in three
alternating rounds of 6 s. The WAL grows throughout such a short run. Runs with more than 10% of CPU steal are left
out and counted; their p99 was 65 to 575 ms.

| Variant, at 40,000/s | CPU per append, µs | p50, ms | p99, ms | Left out |
|---|---|---|---|---|
| Always concurrent, no inline iterations, no waiting messages (like the old design) | 206, 199, 195 | 3.0, 2.6, 2.6 | 7.3, 6.8, 6.1 | 0 |
| All but waiting messages | 146, 146 | 2.8, 2.8 | 8.2, 9.6 | 1 |
| All but inline iterations | 144, 124 | 3.6, 2.6 | 9.6, 7.8 | 1 |
| All, 32 threads, 20 s (the first had 8% of steal) | 146, 121 | 4.5, 2.7 | 158, 6.7 | 1 |
| All, 8 threads | 115, 136, 119 | 2.4, 3.5, 2.6 | 5.6, 8.4, 6.6 | 0 |
| All, 4 threads | 119, 128 | 2.6, 3.2 | 8.3, 12.4 | 1 |

Shared frames are the large gain. The gains of waiting messages and of inline iterations at this rate are within
the noise of these runs. With one append at a time, inline iterations lower the p50 from 1.24, 0.92 and 0.94 ms to
1.08, 0.76 and 0.83 ms, and the CPU time by a fifth.

Single runs on a shared machine, 18 cores:

- Waiting results of apply, 8 threads and concurrency from 512 inputs instead of 192, together: 144 and 160 µs against
  143 and 173 µs, and 16,000 to 17,000 thread switches a second against 18,000 to 20,000.
- 8 against 18 threads: 144 against 158 µs at 40,000/s. At the disk's limit both gave 260,000/s and 33 µs.
- Idle, with one scrape per second: 1.9 to 2.1% of a core, against 2.0 to 2.4% in the same minute before these changes.
  A scrape takes 3 ms. Most of the rest is the runtime's scheduler around 30 wake-ups a second.
- Five nodes with five replicas: p50 3.7 ms and p99 19 ms over 18 s. The p99 of single seconds was 27 to 42 ms in the
  first three, and 6 to 15 ms afterwards.
- The longest wait at 120,000/s, with no miss: 132 ms after SIGKILL, 876 ms after SIGSTOP, 468 ms with 200 ms fsyncs.

## Where the latency is

None of this lowered the latency at 40,000/s. Execution traces show why.

- A group commit takes about 0.8 ms under that load, because three WALs and their stores share one disk that serves
  requests in sequence. An append waits for the rest of one commit and then for a whole one.
- With one append at a time, each of the three simultaneous commits takes 0.4 to 0.9 ms, against 0.14 ms for a lone
  writer in a loop. The leader's goroutines take 0.3 ms in all, half of it in socket calls. The rest is threads that
  wake from idle cores.
- A bare loop of three writers of 24 KiB with `fdatasync` had a p50 of 0.4 to 0.7 ms and a p99 of 2.4 to 3.1 ms on the
  shared machine.

## What failed

- **`O_DSYNC` instead of a write and `fdatasync`.** In that bare loop the p50 was 147 and 186 µs against 134 and 164 µs
  for one writer, and no better for three or five. The disk has no FUA, so the kernel sends the same two requests.
- **The first single loop was slower:** p50 4.0 ms against 1.3 ms on tmpfs. The work per replica was then so high that
  one core was nearly saturated, and an iteration took 1 ms. It paid only after the work on apply and on memory layout.
- **The loop's p99 then rose to 16 ms.** The trace showed stalls of 8.5 ms, 25 times a second: first accesses to huge
  pages of a growing heap. They are now faulted in ahead.
- **The loop fills its core.** Without a disk to set the pace, iterations shrink until the CPU time is spent: 179 µs per
  append on tmpfs. Pacing by a timer was not built, because the timer's wake-up replaces the one that it saves.

Not tried: several WAL writes in flight (this disk would serve them in sequence, and `wal.md` has the cost for
recovery), and polling instead of sleeping, which would trade CPU time for the latency of a single append.
