# Quiet logs under overload, and what each part of admission and the disk scheduler gains

## Problem

At three times the peak on machines short of CPU, quiet logs missed up to 5.5% ([admission.md](admission.md)). On disks of 3 MB/s,
a load of 90% of their rate was partly refused.

"Real" is three two-core machines with their own disks, TLS, and two generators that do not retry. The load is 1 KiB on 2,000 logs with
Zipf 0.8, or 1 MB on 30 logs, beside 100 quiet logs at 2/s. Every run is a cold start, of 18 to 45 s until the last section. Equal runs short of
CPU differ by a fifth. "Virtual" is three nodes of `test/virtual` with 30 or 60 busy logs and 20 quiet ones.

## Why quiet logs missed

The first guess was the reserve for quiet logs. Three of the five causes were outside admission.

| Cause | Change | Real result |
|---|---|---|
| The overload's queue in the replication link counted as a slow network. One node after another was degraded, until one led all 2,100 logs. | No verdict from delays below 1 s while a node and half of its peers refuse appends | 1,900 leader changes in 8 s, then 2 |
| After a redirect, a client without retries kept one append in flight until a success. Its queue aged until every append was late. | A refusal ends the probe. | The busiest log timed out entirely, at 7,000/s. With the row above: 171,000 timeouts, then 1,400 |
| Startup grew the limit until the delay was three base delays and 200 ms, and took the base delay from three samples that had already queued. | The first sample is the base delay, and the first queue ends Startup. | Quiet misses 2.9%, then 0 to 0.3% |
| A client that found a faster path ended the old one, which failed the appends in flight. | Without retries, they finish first. | The first error in two runs with 2.7 and 2.9% of quiet misses, and in none since |
| The reserve was a part of the limit. When the limit fell, it was overfull, and refused every quiet log until the queue had drained. | Logs are ranked by what they offer, and the lowest ranks may hold a third of what is held. | Quiet refusals 85 and 114, then 0 to 11 |

A share of the admitted *rate* for the lowest ranks also failed less often than the reserve (40 refusals), but refused 7 quiet appends in the
model and needed two more decaying counts.

## Fsyncs that become slow under load

This failure was not known. One refusal at the onset made a node overloaded. It then took the longer delay for a lower capacity, and
probes raised the base delay by 40 ms in 4 s. Commit delays alone cannot tell latency from a lack of bandwidth. A group commit can:
its write is slow only in the second case. Nodes now publish the sync's duration less three times the write's, and the median is a floor
for the base delay.

| Virtual, acknowledged from 3 s on | Before | After |
|---|---|---|
| All fsyncs become 200 ms, at 10 MB/s | 54% | 100% |
| All become 400 ms | 24% | 100% |
| Two of three become 400 ms, at 4 MB/s | 32% with only the local latency | 92%, while the leaders move to the third node |
| Cold start at 400 ms and 40 MB/s | 82% | 100%, once Startup outlasted a refusal by three commit delays |
| The same with retries | 54% | 91 to 99%, once a slow disk got WAL segments of 128 MiB |
| Cold start at 100 ms and 10 MB/s, at three times the rate: quiet timeouts | 4 and 6% | None in 4 runs |

## Disks of 3 MB/s

Apply wrote only at checkpoints, about 300 KB for each of 30 logs. Between those bursts the WAL spent the bandwidth on padding.

| Virtual, 90% of the rate for 43 s, 4 runs | Missed of 46,000 |
|---|---|
| Before | 1,300 to 5,800 |
| A minimum share of 1 for apply, and a latency target of at most the baseline and 50 ms | 500 to 3,700 |
| The same with a share of 0.5, which could starve the apply of one busy log | 0 to 2,800 |
| A capacity that decays only after a refusal | 0 to 1,900, and quiet logs time out |
| Checkpoints every 3 s | 0 to 1,600 |
| **A buffer is written at 50 ms of the WAL's rate, and at least 128 KiB** | 0 |

The last row costs about 3% of the goodput in the first 20 s of an overload, because less is left in the buffers.

## Each part by itself

| Part removed | With | Without | Verdict |
|---|---|---|---|
| Admission beyond the limit for quiet logs. Virtual: their refusals | 0 | 38 to 68% | Kept |
| Disk pressure. Real, 40 MiB/s, also with 500 operations/s: goodput | 17,100 to 17,500 | 17,400 to 17,600 | |
| The same with three nodes on one eight-core machine and 8 KiB | 27,900; 27,000; 33,000 | 26,800; 18,900; 20,300, with timeouts | Kept: only a fast disk shows it |
| Probes. Real, short of CPU: goodput; p50 in ms | 43,600 to 50,200; 190 | 43,800 to 53,500; 215 to 260 | Kept: without them the model never finds a higher base delay |
| The return to Startup. Virtual, 20 MB/s on disks that fall to 3 MB/s: timeouts | 5,000 | 30,200 | Kept |
| The rise of the base delay in an overload. Model with an alternating delay: goodput | Over 90% | 86% | Kept |
| Its drift outside an overload. Virtual, two slow disks of three, before the median of sync latencies | 99% | 65 to 70% | Limited to a third of the delay. Unlimited, it let one node keep a shared queue at 1.4 s |
| The gradual fall of the queue. Virtual goodput | 553 and 564 | 542 and 553 | Kept by reasoning alone: it keeps a single refusal from cutting the limit |
| Refusing the successors of a refused append. Virtual goodput with retries | 1,016 and 1,166 | 982 and 1,275 | Kept by reasoning alone: they would commit as gaps |
| Reads and responses 5 ms apart. Real goodput | 50,200; 48,800; 43,600 | 48,400; 45,500; 44,900 | Nothing beside the Go client's batch period. Kept for other clients, for which it gained a fifth ([overload.md](overload.md)) |
| Pre-writing. Real, 30,000/s: fsync; p50 in ms | 0.7 and 1.1; 21 and 26 | 1.8 and 1.7; 26 and 28 | Kept |
| Prefetching in the WAL writer. The same runs: its share of the CPU time; all CPU time | 3.3%; 44.5 s | 5.6%; 43.8 s | Removed ([runtime-techniques.md](runtime-techniques.md)) |
| The window's floor. Disk models: a snapshot's part of a disk with foreign latency | Over 15% | 2% | Kept |
| The bound on the baseline. Commit p99 after a slow disk recovers | Below 30 ms | 61 ms | Kept |
| The bound on an unused window. Commit p99 beside four classes | Below 30 ms | 488 ms | Kept |
| The square root in the window's gain. Spare bandwidth that is used | Over 55% | 51% | Kept |

The graded reserve, the quiet threshold and the initial samples were removed with the changes above.

## Lines of control code

**The goal of less code than in v0.1.0 is missed.** Lines without comments and blank lines:

| | v0.1.0 | Now |
|---|---|---|
| Admission: the gate or `core/admission`, and the node's inputs | 237 | 430 (442 before this work) |
| Disk: the scheduler, and the files that pace or paced I/O (WAL pool, writeback, bulk reads, loads, scrub, snapshot manager, pipeline and budget, sync pacer) | 919 | 1,326 |
| Memory: the table of shares and the response to pressure | 37, and literals in other files | 122 |

The thresholds are fewer and each has one owner, but nearly every part above has a case that fails without it.

## Final runs

[docs/performance.md](figures-before-v0.3.0.md#overload-and-slow-disks) has the table, from other machines than those above. They were slower: offered
42,000/s they took 36,800 and 33,900, where the first set took 47,000.

- **Goodput short of CPU is missed.** Three runs at 110,000/s gave 32,400, 31,300 and 26,900. The excess must still pass the tunnel and TLS before it is
  refused, which is the probable cause; it was not profiled. With 1 MB appends, v0.1.0's longer queue gave more: 69/s against 55 and 60.
- A queue of 120 ms instead of 40 gave 29,200 to 43,700/s at 150,000/s (mean 35,400), against 28,900 to 31,900 (mean 30,700), in four alternating runs of
  20 s. It was not adopted, because a longer queue cost a tenth on a large machine ([overload.md](overload.md)). A queue that grows with the base delay
  is the next thing to try.
- Just above the peak, not all nodes refuse at once, and leaders still move. At 42,000/s, 0.2 and 0.6% of the appends timed out, and quiet logs missed 0.6%.
- With 200 ms fsyncs, the other nodes elected new leaders for all 716 logs of one node after 17 s, although it had no fault of its own. The cause was not found.
- On the throttled disks, 1,100/s had no refusal in an earlier run, and 1,190/s had a tenth. There, all 30 buffers reached their first flush
  together with pre-writing, which the disk's burst allowance had permitted.
- After the power loss at 20,000/s, over half of the peak, the retries overloaded the nodes for 6 s. Lookups missed for 7 s, and for 2 s at 10,000/s. With one
  log none missed. Nothing was lost in the three runs that were read back.
- A catch-up counts as resumed once 32 MB have arrived. An earlier run took 1.1 s after the kill and 1.6 s after the power loss.
