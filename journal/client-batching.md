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

## Choice

250 µs, counted from the previous write, because applications do submit one append at a time and a sequential caller whose round trip is longer never waits. A fixed linger would delay that caller on every append. Go's timers can round a short sleep up to about 1 ms in an otherwise idle process, so the setting is exposed (`WithBatchInterval`, `weir bench --batch-interval`). The comparison should be repeated on a quiet machine.

## At 300,000 appends/s

On the same overloaded cores, against one node with one replica per log, the process used 9.2 to 9.5 µs per append, the generator's payloads included. That is 2.8 cores. Neither side kept the schedule there (send lag up to 0.9 s), so this is a cost per append, not a demonstrated rate. With queues that deep, 12% went to scanning them for expired appends.
