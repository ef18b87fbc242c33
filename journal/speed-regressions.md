# Regressions against v0.1.0 on one machine

After the safety work, the disk scheduler and the new admission rule, the build alternated with 2779beb on an idle 32-core virtual machine.
`docs/performance.md` has the scenarios. Steal was below 0.1% unless stated.

## Snapshot transfers: fixed

The receiver chooses the chunk size once for each pull, which lasted a second. A node that has just started has a small disk window, so its first
second ran on chunks of 244 KiB. A pull now also ends after 128 chunks. The import mark and the index syncs were wrong guesses.

| `-duration 30s snapshot-rate` | MB/s |
|---|---|
| 2779beb | 1,606, 1,612, 1,617 |
| 4ab3825 | 828 |
| With the limit | 1,469, 1,529, 1,530 |

The share of the disk's copy rate is a poor measure: the copy itself ranged from 2,074 to 3,083 MB/s.

## Key lookups: partly fixed

The scan from a block's start read up to 256 KiB beyond the match. Without that (4f39688), 10 matches take 3.6 ms cold and 0.66 ms warm.
The earlier 6.1 and 0.87 ms, and v0.1.0's 1.6 and 0.22, are from another machine. The rest needs a hash in each index entry, which is a new format.

## The tail beside a slow node: a first search

Each run had 20 s at 40,000/s on a new cluster, with 200 ms fsyncs on one node from the fourth second.

| Build | p99, ms | p99.9, ms |
|---|---|---|
| 2779beb | 8.2, 10.5 | 18, 19 |
| 241cd1f | 11.8, 10.5 | 32, 19 |
| Without the comparison of replicas | 9.1, 10.5 | 18, 18 |
| One batch of checkpoints at a time | 10.3, 11.9 | 24, 21 |
| Without the write of the WAL's end marker after each frame | 12.3 | 35 |
| A fixed batch interval in the client | 10.7 | 21 |
| All four | 10.0, 10.4 | 19, 19 |

No difference exceeds the range of 2779beb's own p99. Several of the worst seconds held a comparison of replicas, which runs for up to 330 ms.
Pausing it after every 500 µs was tried beside a node with slow apply, with a comparison every second: p99 7.0 and 7.2 ms, against 7.0 and 8.3.
That is no clear gain, and it was not kept.

Steal matters more than any of these: `s3` had a p99 of 7.6 ms at 0.9% steal, and 26.3 ms at 4%.

## One append at a time

Five alternating runs gave a median p50 of 0.835 ms at 4f39688, against 0.819. Two earlier comparisons, each with one cluster per build, disagreed:
0.88 and 0.93 ms at 4ab3825 against 0.94 and 0.97 (0.4% steal at most), and 0.87 to 0.92 at 4f39688 against 0.69 to 0.79.

## The tail at 40,000/s

Whole runs could not resolve 10% of a p99. A private build therefore logged the start and end of each background task and of every seventh append, and
counted which tasks overlapped the slowest 1%. It also switched variants every 400 ms under one load.

| Cause | Evidence | Change | By itself |
|---|---|---|---|
| Since 19944b7, up to 64 segment writes and 8 batches of checkpoints started together. The disk scheduler limits bytes, but each also takes one of three threads | The worst stalls had 5 to 16 of them running, and timers fired late | One at a time while a fast disk keeps up | p99 4.7, 4.2 and 4.6 ms against 6.6, 5.9 and 4.5 |
| One call compared 2,000 replicas. Meanwhile they applied past the digests, so each needed a scan | 47 ms a call; beside 2% of all appends and 13% of the slowest | Batches of 32 new digests over 5 s | No longer more frequent beside the slowest appends |
| Linux doubled the descriptor table while the first checkpoints opened their files | 53 opens took over 3 ms, 18 ms on average | The table grows when the node starts | 46 such opens, of 3.9 ms |

Two smaller changes came with them. The event loop builds statuses in short slices instead of for 5 ms at once, which showed no gain by itself.
Messages wait only for a group commit below 0.75 ms instead of 1 ms: over eight runs the mean p99 was 5.2 ms against 5.4, for 1% more CPU time.
That is within the noise, and was kept because 0.55 ms and no wait at all point the same way, for 5 and 15% more CPU time.

| No gain | p99, ms | Reference |
|---|---|---|
| Commit notices on a grid of 10 ms instead of 50 | 6.0, 4.7, 6.3 | 6.6, 5.9, 4.5 |
| No end marker after each frame | 5.0, 8.4, 5.9 | The same |
| At least four threads instead of three, for 6% more CPU time | 4.4, 5.4, 5.1 | 4.9, 5.4, 5.3 |
| One background write at a time in the whole node | Mean 6.0 | 5.4 |
| A pause after each pre-written chunk of the WAL | Median 7.5 | 6.8 |

What remains is shared with v0.1.0. Checkpoints run beside 42% of all appends and 66 to 80% of the slowest. Pre-writing, which ends after a new cluster's first 12 s, runs beside 18% and 41 to 62%.

## A fourth cause: the publishers' batch period

With those changes the p99 was still higher. A node asked publishers to wait 2 to 8 ms whenever its commits averaged more than 2.7 ms for 250 ms.
That suits two cores, but here it delayed the slowest periods of nodes that used 1.3 of their 8 threads. Since c2d8678 the threshold rises with each thread beyond two.
The cause was found by reading the code, and the two comparisons ran on different instances of the machine.

| `bench/features -workloads plain`, alternating | p99 of each run, ms | Median |
|---|---|---|
| 6b9cf27 | 6.9, 7.4, 8.2, 6.9, 6.8, 5.9, 5.5; and 32 at 5% steal | 6.9 |
| 2779beb | 5.8, 7.4, 5.8, 5.7, 5.9, 5.0, 4.7 | 5.8 |
| c2d8678 | 4.6, 5.4, 5.4, 4.1, 4.8, 4.7, 5.2, 5.3 | 5.0 |
| 2779beb | 4.7, 4.5, 4.6, 5.2, 4.9, 5.1, 5.0, 5.1 | 4.9 |

A first trial of the fix had 5.3, 4.7 and 5.8 against 5.6, 5.6 and 4.7, and three more pairs at over 10% steal. The runs of one build differ by more
than the 5% that was the target, so these series show equal medians and cannot exclude a difference of that size.
