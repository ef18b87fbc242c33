# What limits the sustained rate

## Problem

Three nodes on one disk met a p99 of 50 ms at up to 315,000 appends/s for 3 s, but held only 190,000/s for 60 s, and
132,000/s on another machine. The disk ceiling, measured over 8 s, was 895,000/s. One log reached 184,000 to 259,000/s
with no goroutine of a node saturated.

All figures are from six instances of an otherwise idle 32-core virtual machine, A to F, with 1 KiB records and
`weir bench --no-retries`. **Each is a single run.** CPU steal was 8 to 48% on A, up to 5% on B, up to 13% on C, 13 to 38% on D and
below 1% on E and F. Counters of the device and of one node were sampled every 2 to 5 s.

## 2,000 logs: the disk's rate falls after 10 to 20 s

A program without weir: six writers, 4 MiB direct writes from huge pages, an `fdatasync` after each. MB/s for every 2 s:

| Files | Machine | MB/s |
|---|---|---|
| Growing | A | 1,564, 1,772, 2,392, 998, 400 |
| Growing | B | 2,621, 3,061, 1,419, then **411 to 532 for 14 s**, then 2,462, 2,753 |
| Overwritten, 15 GB in all, for 60 s | C | 2,329, 2,564, 2,004, **528**, then 1,008 to 1,923, with 6 s at about 3,000; mean 1,620 |
| Overwritten, 3 GB in all, for 16 s | C | 2,902 to 4,127 |

The rate falls after 11 to 14 GB of distinct blocks, and not while a small set is overwritten. So the host probably caches
that much, ignores flushes, and then throttles writers to the rate of its own storage. The host could not be observed.

weir writes 1,630 MB/s at 250,000/s and meets the same fall. On E, with 2 MiB of retention for each log:

| Second | Acknowledged/s | Worst p99 of a second, ms | Device MB/s | Writes/s | Write latency, ms | Group commit, ms |
|---|---|---|---|---|---|---|
| 5 to 15 | 250,000 | 20 | 1,680 | 23,000 | 1.1 | 1.9 |
| 20 to 25 | 83,000 | 613 | 526 | 3,600 | 27 | 146 |
| 35 to 40 | 250,000 | 20 | 1,629 | 17,700 | 0.4 | 1.7 |
| 40 to 45 | 144,000 | 929 | 845 | 6,000 | 31 | 15 |

In the slow periods weir writes 430 to 780 MB/s on every machine, which is no less than the sequential writers get in theirs.
Its requests are then about as large as before or larger, and reads are mostly below 100 MB/s. Over 60 s on C it acknowledged
150,000/s. Without retention, on F, p99 was 22 to 26 ms from second 2 to 10, and the slow period began in second 12.

**250,000/s for 60 s is not reached, and the evidence is that this disk does not allow it.** That rate needs about 800 MB/s of
segments besides the WAL, with no slow period longer than the latency limit. Shared files with an extent for each log would not
help, because the six sequential files above are their best case. A ceiling that is measured over 10 s or less mostly measures the
host's cache. The highest rate that avoids the slow periods was not searched for, and depends on the host.

### Where the device's time goes while it is fast

From `block_rq_issue` and `block_rq_complete` over 2 s on B, at 250,000/s. The shares of time assume that the device serves
requests in sequence, and are rough.

| Requests | Per second | MB/s | Time |
|---|---|---|---|
| Data, above 256 KiB | 1,030 | 1,063 | 19% |
| Data, 64 to 256 KiB | 4,230 | 505 | 38% |
| Data, below 64 KiB | 2,690 | 93 | 16% |
| Metadata | 10,300 | 52 | 18% |
| Flushes | 580 | | 7% |

The first 2 to 12 s of a new cluster also miss 50 ms, while the WAL and the heap grow.

### What did not help

None of these was kept.

| Change | Result |
|---|---|
| One `syncfs` for up to 256 logs and 400 ms, instead of 64 and 100 ms | 15,000 writes/s instead of 20,000; p99 34 to 39 ms against 24 to 36; a slow period from second 19 (B) |
| The same, with twice the WAL length and backlog before checkpoints | 15,000 writes/s; a slow period from second 14, where the unchanged code had none in 22 s (B) |
| Reusing the newest spare WAL segment first, so that fewer distinct blocks are written | 157,000/s over 46 s against 197,000 (E) |
| The same, with checkpoints from 256 MiB of WAL instead of 512 | 200,000 against 174,000 (D), but 192,000 against 197,000 (E) |

The last two failed to keep the WAL small: it reached 1.1 to 2.4 GB on each node. It grows whenever the disk is slow, probably
because a batch of checkpoints writes its logs one after another. `disk-share.md` has the attempts to bound it.

## One log: the client's mutex

Offered 450,000/s, goodput fell within seconds to 222,000/s while the time of an append at its leader fell to 2 ms and a group
commit to 0.6 ms. So the queue was in the client. Once the window is full, the goroutine that receives results also encodes an
append for each, and took the producer's mutex each time, against the application's submissions. It now handles up to 256
consecutive results of a log under one lock.

| 450,000/s for 9 s, on E, alternating | Acknowledged/s | Seconds 6 to 8 | Client cores |
|---|---|---|---|
| One lock for each result | 255,000, 303,000 | 222,000, 256,000 | 3.1 to 3.8 |
| One lock for up to 256 | 399,000, 372,000 | 344,000, 338,000 | 2.3 to 2.6 |

Goodput still falls as the client's queue grows. A window of 16,384 gave 226,000/s against 154,000 on D, where steal makes that
inconclusive.

With this change, 48 logs on F took all of 450,000/s for 9 s, at 2,800 MB/s and 19 µs for each append. p99 was 147 ms, and
45 ms from second 4 on. Both tests retain at most 768 MiB on each node, so they overwrite a small set of blocks.

## Latency at 40,000/s

On F, three bare writers of 48 KiB with `fdatasync` had a p50 of 0.27 ms and a p99 of 0.47 ms. weir's group commit took 0.4 ms on
average, and an append had a p50 of 2.3 ms. The worst p99 of a second was 62 ms in the first 8 s, while the WAL grew, and 4 to 6 ms
afterwards. So the fsync alone does not rule out a p99 of 2 ms on that machine. `append-latency.md` has the trace, and the causes of the slow start.

## Open

- With 48 logs and 450,000/s offered on D, goodput fell from 407,000 to 113,000/s with 1.5 million timeouts, while the generator ran
  2 s late. `wide-workloads.md` has the cause and the fix.
- With one log, half to all of the flushes come with an inode write, presumably for a WAL segment's modification time. It
  adds a third request to those group commits.
- One `bench/peers` trial of d0a80db, begun just after `s2` had written 36 GB to the same disk, held only 53,000/s for 60 s, with 0 to 1%
  steal. 200,000/s passed for 3 s. Every hold from 236,000/s down to 67,000/s then failed, back to back, most within 1 to 2 s and with
  a backlog of 200 to 500 MiB. Failures at 67,000 and 80,000/s came after 35 s or more, and are near the 500 MB/s of a slow period. The
  device was not sampled. A later comparison on one machine found no regression since 517df70 (`disk-share.md`).
