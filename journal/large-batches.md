# Large batches beside Kafka

## Problem

With 1 KiB records on 16 partitions, weir should write faster than Kafka with a flush, at 80% of the disk's limit and half of Kafka's CPU time. All three are still missed.
[performance.md](../docs/performance.md#kafka-batches) has the figures.

## Method

Three series ran on three otherwise idle machines of 32 cores, each with three alternating runs on new clusters. Every case read back its record count. Steal was at most 1.5%.
Four `ProducerPerformance` instances wrote 3 million records of 1 KiB with `linger.ms=10` and `batch.size=1048576`, or eight wrote 6 million JSON payments with lz4 and `batch.size=131072`.
A warm-up of 1.2 to 2 GB preceded them, and in the first series also 2 million payments. Kafka had a heap of 3 GiB. A longer warm-up has given it 6.4 CPU seconds per GB, so these runs flatter weir.
That applies most to the catch-up case, where Kafka's p99 has been 3 to 9 ms.

The disks slowed down during each series. In the last round of the first, weir (189 and 205 MB/s, six writes) and Kafka with a flush (400 MB/s, three writes) both wrote about 1,200 MB/s to the disk.
In the second, `bench/roofline -sustained-duration 8s` allowed 312, 561 and 307 MB/s of payload, and the next runs of weir had 416, 197 and 188. So a share of the limit is not well defined here.

## Profile

The nodes' CPU time with 1 KiB records, after the changes below. No item dominates, so half of Kafka's time would need fewer passes over the bytes in every layer.

| Work | % |
|---|---|
| Socket writes and reads | 21 |
| The WAL: one copy and three hash passes | 17 |
| The store: three copies, one hash pass and the writes | 19 |
| Peer frames: two copies and two CRC passes | 10 |
| The batch's CRC, and zeroing its entry | 3 |

## Changes

| Change | Share of the profile before, on two busy cores | Result |
|---|---|---|
| 233b7c36: Fetch writes a partition's batches of 128 KiB or more from their own buffer | 13% of a fetch | 1.44, 1.71, 1.81 s/GB fetched before; 1.29, 1.69, 1.59 after |
| ffb02691: a peer frame with a large message is built in a pooled buffer, which the link queues | 3% of a write, and an allocation | 12.4, 10.2, 9.9 s/GB written before; 9.9, 9.7, 9.4 after |
| daa94b56: admission remembers a refused append by producer and log | | No gain by itself: 37 MB/s before and after, on disks of 80 MB/s |

The first two results compare 84a4b6d6 with all three changes. Each pair of runs improved, but the ranges overlap or touch, and the rate did not change.
The third fixes a bug. A Kafka producer has one ID for all partitions, so one refusal also refused its batches in every partition with a higher sequence.

**Wrong guess: that refusals cost the rate.** On two cores, 606 batches got `NOT_ENOUGH_REPLICAS` in 600 MB. Commit 07a1f66f let a request of 256 KiB or more wait for admission for up to a second,
while its connection was not read. It gave 410, 216 and 205 MB/s against 465, 490 and 189, because a node with enough cores refused only 11 to 58 batches in 3 GB. On disks of 80 MB/s it cut the refusals
from 932 to 249, with the same rate and a p99 of 10 s instead of 11. Commit 4a1ed3db removed it.

## What one write would gain

Each node's WAL was in a group commit nearly all the time, with 55 to 120 ms for each. A throwaway build kept the WAL on tmpfs, which leaves the disk one write of each byte.

| | MB/s | p99, s | Disk bytes per record |
|---|---|---|---|
| WAL on the disk | 162, 185, 174 | 3.2, 4.7, 5.7 | 6,200 |
| WAL on tmpfs | 396, 411, 588 | 2.2, 1.6, 1.1 | 2,850 |

So the second write is the bottleneck, and removing it is worth up to 2.2 to 3.4 times the rate, which would be about Kafka's with a flush. That is an upper bound, because no acknowledgement waited for the disk.
[The design](compressed-batches.md#not-built) was not built: it changes recovery, repair and snapshots, and needs its own power-loss sweep.

A first attempt linked `wal` in the data directory to tmpfs. The WAL is one level deeper, which the unchanged disk bytes revealed.

## One log past the disk's limit

Appends of 32 KiB at 1.5 times the limit, for 40 s on real processes, counted from second 15. All records were read back, and no append timed out.

| Disks | Limit per second | Goodput |
|---|---|---|
| 40 MB/s | 608 | 604, 604, 604 |
| 10 MB/s | 152 | 142, 143, 142 |
| Virtual, 10 MB/s; one run each with 1 and 16 logs | 148 | **131**; 148 |
| Virtual, 20 MB/s; one run | 297 | 288 |

The virtual disk that misses 90% writes nothing needless: it is idle for a tenth of the time. That was not changed; [needed-replicas.md](needed-replicas.md) has an earlier attempt.
