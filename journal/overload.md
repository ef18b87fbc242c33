# Overload

This is the history of `flow.Gate`, which `admission.md` replaces. The first three sections describe an earlier gate. Their figures are single runs with data on tmpfs, on a machine whose load average was 20 to 130. The counts of busy,
timeouts and elections are meaningful. Goodput varied by a third between equal runs.

## Out of CPU, with the first gate

Three nodes with one core each, 2,000 logs, 1 KiB, `weir bench --no-retries` for 4 s, one process per 150,000/s.
Goodput counts the appends that were offered in those 4 s.

| Version | Offered per second | Goodput | Who refuses | Timed out | p99, ms |
|---|---|---|---|---|---|
| 1 MiB stream window, inbox limit only | 450,000 | 126,000 | The client; the servers see none of the excess | 0 | 834 |
| 8 MiB window, 4 MiB admitted per iteration | 150,000 | 111,000 | The servers | 0 | 1,083 |
| 8 MiB window, 1 MiB per iteration (chosen) | 150,000 | 115,000 and 75,000 | The servers | 0 | 421 and 563 |
| The same | 450,000 | 111,000 and 103,000 | The servers | 452 and 0 | 598 and 728 |

The 452 timeouts coincided with three leadership transfers. At 450,000/s, receiving, decoding and answering took
about 15% of a node's CPU, the admitted appends included.

- **Admission comes before encoding** (`node/admission.go`). Each iteration of a shard earns 1 MiB of proposals, and
  up to 4 MiB accumulates. Iterations lengthen with the load, so the rate follows the capacity without an estimate of it.
  The busiest logs are refused first, and so are the successors of a refused append, which would commit as gaps.
- **Streams decode into reused memory**, so a refusal allocates no payload.
- **Wrong guess: a small stream window helps.** It only moved the queue into the client. A client without that
  queue limit would have timed out.

## Out of disk throughput

Every disk limited to 100 MB/s, 80,000/s offered by a retrying client; goodput is about 42,000.

The delays of saturated disks differ by more than the transfer rule's factor of four. In two runs one node handed over
666 and 756 logs, and the successors' slow votes caused 843 and 1,211 elections. A leader now stays while all its followers' disks
are slow too, unless its own is full or has hung for 5 s. Two runs since had no transfer and no election.

With that gate, 10 to 15% of the refused appends timed out instead of getting busy. The budget of uncommitted
bytes was several seconds of work, and a log with nothing pending had no commit delay to judge by.

## Every apply slow

2,000 logs, 40,000/s, every apply at half of that for 100 s: goodput was 91% of the cap, with no timeout, election
or transfer, also after the cap was lifted. But 35 of 2,001 appends to quiet logs got busy.

The threshold "as much as is still free" converges to a pool with almost nothing free, and the appends of other
leaders then take the rest. The last eighth of the pool is now given out in parts of 1/128 (`flow.Account`). With
`--memory-limit 256MiB` and a quiet client that does not retry, busy fell from 133 of 1,520 to none. After the cap's
removal, p50 was back under 6 ms within 2 s. The full-size run was not repeated.

## A limit on delay

The first gate bounded only the shards' inboxes. At 700,000/s on the disk, commits took 500 to 750 ms and the entry
cache overflowed. Apply then read its payloads back from the WAL (7.6% of all CPU samples, and 60 to 140 MB/s of disk
reads per node), the collector ran at the memory limit, and goodput fell to 93,000/s.

| Option | Verdict |
|---|---|
| A signal per queue (inbox, WAL, peers) | Not built: the commit delay is their sum, and also covers the followers' queues |
| One fixed delay target | Not built: below 400 ms it refuses when all fsyncs take 200 ms, and at every stall; above, the queue stays long |
| A rate limit that follows the apply delay | Not needed: with a short commit queue, apply delay stayed below 50 ms on the disk |
| Unanswered bytes <= commit rate x allowed delay, with a long delay until the first refusal and a short one after | Chosen |

Single runs on 18 cores that the generator shared, 2,000 logs, clients that do not retry. Each row has its own steal.

| Bottleneck | Gate | Offered per second | Goodput | Timed out or late | p99, ms | Steal |
|---|---|---|---|---|---|---|
| Disk | First | 700,000 | 92,550 | 3.7 million | 2,000 | 2.2% |
| Disk | Delay, 50 ms | 270,000 | 208,144 | 0 | 597 | 0.8% |
| Disk | Delay, 50 ms | 600,000 | 198,225 | 0 | 157 | 0.8% |
| 100 MB/s per node | Delay, 50 ms | 60,000 | 37,048 | 0 | 843 | 10% |
| 100 MB/s per node | Delay, 50 ms | 130,000 | 38,427 | 0 | 154 | 10% |
| One core per node | Delay, 50 ms | 130,000 and 330,000 | 74,203 and 57,575 | 0 | 333 and 249 | 1.7% |
| One core per node | Delay, 120 ms | 130,000 and 330,000 | 97,900 and 78,144 | 0 | 333 and 459 | 2.2% |

A p99 near 800 ms is the onset, when the queue first fills. The last two rows exclude it. A longer queue makes batches
larger, so it buys goodput when the CPU is short. The target is 80 ms, between the two that were measured.

With the target of 80 ms and direct segment writes, three times the peak gives:

| Machine | Peak | Offered | Goodput | Timed out or late |
|---|---|---|---|---|
| 18 cores, half of them taken by the generator | 230,539 | 700,000 | 191,656 (83%) | 0 |
| The same, at an earlier commit | 274,395 | 900,000 | 210,886 (77%) | 0 |
| Two cores per node, tmpfs | 176,385 | 500,000 | 116,369 (66%) | 0, and 1,295 of a retrying client |
| 18 cores, 32 threads per node | 251,193 | 700,000 | 225,881 (90%) | 0 |
| Another machine with 32 cores, 32 threads per node | 212,359 and 255,632 | 637,000 and 767,000 | 64,374 and 81,768 (30 and 32%) | 160 and 0 |
| That machine, 8 threads per node | 320,896 and 300,522 | 963,000 and 902,000 | 73,002 and 115,040 (23 and 38%) | 0 |

Open problems: the target of 90% is mostly missed. When the CPU is short, receiving the refused payloads takes about an
eighth of a node's, and fair shares flatten the load, which makes batches smaller.

The collapse on the other machine is not diagnosed. It begins about 10 s into the load, also at 495,000/s, with 11 to 22% of
the CPU idle and 6 to 14% waiting for I/O. Seconds with a median of 140 ms alternate with seconds of 300 to 700 ms, and the
limit stays mostly between 5 and 20 MB. Either that disk stalls once checkpoints begin, or the gate takes such stalls for a
queue and lowers the limit. A run with `queueingDelayTarget` equal to `burstDelay`, beside `iostat`, would tell which.
The number of threads was a wrong guess. `disk-share.md` later traced it to that disk's slow periods.

Wrong guesses:

- **The base delay is the lowest delay of an interval.** With five nodes on two cores, scheduling makes the lowest
  far smaller than the mean. The allowed delay was then below what an empty queue gives, and the limit fell to 0.2 MiB.
  The base is now the mean delay of the appends that are admitted at the end of a probe.
- **Every commit's delay is evidence.** With all apply slow, waits of 100 ms for credit looked like a queue. The limit
  fell from 19 to 1 MiB, and 8 of 1,200 appends to quiet logs got busy. Without those samples, none of 900 did.
- **Equally saturated disks all look slow.** With short queues their fsyncs straddle 100 ms, and one node handed over
  667 logs. A slow fsync is no reason to hand over while the gate refuses.

## Elections on overloaded cores

`steady-5` once had 21 elections. Five nodes on two cores at 40,000/s for 20 s reproduce it: 2,759 transfers and 1,243
elections. A starved thread makes an fsync look slow, the leaders move, and the successor's vote misses the election
timeout. One node was also suspected for an iteration of over 700 ms. The gate alone left 278 transfers and 70 elections.
Successors are now judged by their slowest recent fsync, and balancing avoids overloaded nodes.

`snapshot-starves-leader` once returned busy. In about 50 small runs, 12 at a time on two cores, it did not, but two never
converged. With 14 at a time on one core both appeared. Busy was correct there: the leader's limited disk is in the only
quorum, and commits took over 500 ms. The other was a defect. The leader handed over to the follower that the receiver
cannot reach, which gained nothing, since the quorum needed it either way. Such a leader now stays.

## The cost of a refusal, and the length of the queue

Three nodes with two pinned cores each, tmpfs, 2,000 logs, 1 KiB. The generator had two other cores and sent
pre-encoded appends without retries, and goodput is the nodes' count of commits over 3 to 5 s. Steal was below 1%, but
other loads shared the machine's cache, and equal runs differ by up to a fifth. The peak was 214,000 to 252,000/s.

| Change | Offered per second | Goodput before | Goodput after | Verdict |
|---|---|---|---|---|
| Reads and responses 5 ms apart | 780,000 | 163,095 | 195,467 | Chosen |
| The same, with a fixed limit of 5 MiB | 700,000 | 202,242 | 240,854 (193,977 with 2 ms) | |
| That, and no allocation per decoded append | 560,000 | 208,748 | 222,820 | Chosen |
| That, at a later commit | 750,000 | 187,445 | 209,633 and 175,209 | Within the noise |
| Queueing target of 200 ms | 780,000 | 195,467 | 152,732 | Rejected |
| Queueing target of 35 ms, alternating with 80 ms in one cluster | 720,000 | 160,154, 192,431, 166,698 | 208,696, 184,878, 194,732, 182,488 | Chosen for fast disks |

With all of them, 720,000/s gave 213,473, 220,256 and 190,423, beside a peak of 223,557 in the same cluster: 95, 99
and 85%. The mean commit delay was 80 to 99 ms. A second cluster, with the probe's fix below, gave 192,313 and 157,882 at
750,000/s beside a peak of 213,693: 90 and 74%. The last step had a mean delay of 264 ms, which is not diagnosed.

- **Wrong guess: a longer queue buys goodput when the CPU is short.** The peak itself is reached with a delay of 30 to
  60 ms. At 180 ms the collector took 9 to 10% of a node's CPU instead of 4%, and copies 13% instead of 10%.
- **The short target suits only fast disks.** With 40 ms everywhere, the virtual-time test lost 11% while the base
  delay alternated between 5 and 150 ms, against 2% with 80 ms. So one slow fsync selects 80 ms for 8 s.
- **A probe could end without a sample.** Commits free the limit in bursts, and all of them could miss the probe's last
  quarter. After the base delay rose to 300 ms, the virtual-time test was at 66% of the capacity 20 s later.
  A probe now lasts until it has admitted an append.
- **A limit on bandwidth leaves the gate nothing to gain.** With 50 MB/s per disk and 60,000/s offered, goodput was
  18,549, against 19,013 and 19,036 with fixed limits of 2 and 8 MiB. The changes above left it at 18,971.

On one core per node, the `overload` scenario gave 95,904/s at 429,000/s offered, with no late append. Its best short
step had 143,040/s, and a step of 15 s at that rate only 72,238/s. That spread is not diagnosed. The run preceded the
short target. With it, the scenario gave 82,372/s at 328,000/s: 86% of the sustained peak and 75% of the best short step,
again with no late append. So the target of 90% is still missed in most runs that are short of CPU.

## Stalls

The suspicion was that the gate takes a stall for a queue. In virtual time, with stalls of 50 to 500 ms, it uses 99% of
the time between them at a base delay of up to 60 ms, and 93% at 200 ms. What it does miss is a base delay that changes
faster than the probes: with 300 ms for 2.1 s and 5 ms for 0.7 s in turn, it reached 65% of the capacity.

| Option | That case, in virtual time | Otherwise | Verdict |
|---|---|---|---|
| A target of 200 ms, and a capacity that decays in 4 s | 97% | After a fall of the capacity, delays stayed at 845 ms and quiet logs got busy | Rejected |
| An allowed delay of at least 1.75 fsyncs | 85% | See below | Rejected |

On the nodes above, every fsync was delayed by 50 to 500 ms, in periods that were 0.2 to 1.2 s apart:

| Length of a period | Offered per second | Goodput and mean delay | With the allowed delay of 1.75 fsyncs |
|---|---|---|---|
| One fsync | 600,000 | 190,839 and 172,404, at 191 ms | 149,703 at 258 ms (steal 2.2%) |
| Three fsyncs | 500,000 | 121,166 at 217 ms | 121,637 at 469 ms, and 1.5 s in the worst second |

The larger limit gained in the slow seconds what its longer queue lost in the fast ones. So these stalls do not
reproduce the collapse on the other machine, which remains open. Also open: at 200,000/s, stalls of all three disks
together caused 429 to 1,473 leadership transfers, and once 267 elections.

## A recovering minority

One node is frozen for 5 s and then catches up. With two cores per node and 130,000/s on tmpfs, after a freeze of 4 s, no append
of a retrying client got busy. With every disk limited to 100 MB/s it did, although the same load without a freeze had a p99
of 13 ms. Counting the disk's bytes by caller showed why: `LoadEntries` took about half of each survivor's disk. A quiet log's
entries are spread over the whole WAL, so one load reads nearly all of it. Commits took over a second, and the slow fsyncs
made the leaders hand over.

| Loads for a follower that no quorum needs | Busy at 20,000/s | Busy at 24,000/s |
|---|---|---|
| 16 at a time | 10,614 and 12,910 | 44,524 and 25,272 |
| 8 at a time, and 1 while fsyncs take over 10 ms | | 35,002: the first 8 ran for seconds |
| 1 at a time | | 20,376 |
| 4 at a time; while fsyncs take over 10 ms, slices of 5 ms with pauses (chosen) | 0 and 0 | 17,947 and 19,025 |

At 24,000/s the disks are 85% busy before the catch-up, a third of that with zeroing new WAL segments. Fsyncs still
reach 100 ms there, and the first error is a hand-over. `catch-up-on-busy-disks.md` continues this.
