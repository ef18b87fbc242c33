# Shards

## Problem

2,000 replicas take about 20 appends/s each, so there is nothing to batch within a log. The costs that matter, which
are system calls, wake-ups and fsyncs, can only be shared across logs.

## Decision

`event-loop.md` describes the later change to one loop for all shards, and the merged tickers.

| Option | Verdict |
|---|---|
| A goroutine per replica | Not built: a wake-up for each message, and no natural place to batch across logs |
| One event loop per node | Measured once, at 40,000/s with a 500 ms apply delay: 35 CPU seconds per node for 15 s of load, against 46 with four loops and 50 ms. p50 2.4 against 1.8 ms. At 130,000/s the loops of one node used 1.25 cores, which one loop does not have |
| A few loops, each with a mutex-guarded inbox that it swaps out whole | Chosen: one for every four cores, at most four |

An iteration emits one WAL batch and one frame per peer and lane, so the cost per append falls as the load grows:
about 230 µs of server CPU over all replicas at 40,000/s, and 84 µs at 130,000/s (single runs on a busy machine).

Timers are a heap with deadlines rounded up to 4 ms, and a deadline is never postponed. A replica's next deadline
changes with nearly every message, and an early tick costs less than a heap update.

## Idle CPU

The target is 2% of a core with 2,000 idle logs. It is missed.

| Version | Busiest of three nodes |
|---|---|
| At first, with one metrics scrape per second | 6.8% |
| The same without scrapes | 2.6% |
| Controller rounds every 5 s while nothing changes, and gauges cached per replica; with scrapes, quiet machine | 2.3 to 2.8% |
| The same without scrapes, busy machine | 2.5%; 1.5 to 1.7% in an earlier run of the first change alone |

The profile showed status reports for the controller and the metrics, which both changes address, and the scheduler's
wake-ups, which remain: three 100 ms tickers (heartbeats, the health table, the snapshot budget) and the heartbeats'
reads and writes. Merging the tickers was not tried.

## Mistakes

- The first end-to-end run lost 15% of its appends to timeouts and had a p50 of 20 ms. The client counted producer
  sequences from 0 and the sequencer from 1, so each producer's first append was refused. Nothing was lost or
  duplicated. A test now compares the two constants.
- `Close` stopped the shards and then waited for snapshot transfers, one of which could be waiting for a shard to
  answer its install. It hung once with about 300 recoveries running. Apply now stops in between.
