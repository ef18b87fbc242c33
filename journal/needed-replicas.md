# A slow disk or a slow apply that quorums need

## Problem

Six nodes in three zones took 4,000 appends/s of 1 KiB on 200 logs with Zipf 0.8, so each disk needed 4.3 MB/s. One had 3 MB/s from
second 3 on, and another node died at second 25. The 50 logs that then needed the slow disk stopped for the whole fault.

A trace in virtual time showed why. Each byte of the WAL earned apply 1.25, so each group commit earned the I/O that made the next one longer.
By second 18 a group commit took over 3 s. Credit allowed 64 MiB to wait for the WAL, which was 45 s of that disk, in the order of arrival.

Figures are from virtual time and one run each, unless a row says otherwise.

## The disk

Putting needed replicas first is not enough. At the second fault they would be 7 to 14 MB behind, which takes seconds to write. The WAL alone
needs 2.5 MB/s, and fits. So the disk writes the WAL first, and apply waits in memory for as long as it can.

| Design | Missed of 220,000 with the kill | Longest wait |
|---|---|---|
| Before | 36,615, 99% of them timeouts | 30 s |
| 1. Shares that fall with the commit's duration, and credit for 0.4 or 0.7 s of the WAL's rate | 26,895 | 31 s |
| 2. Also no window for apply, fewer flushers, and checkpoints 12 times as far apart | 0, but 12,318 with a lost zone | 1.6 s; 30 s |
| 3. Also shares that fall with the square, and unscheduled writes for an urgent snapshot | 0; with a lost zone none until second 44 | 1.2 s |
| 4. Also slack from half to three quarters of a backlog limit, instead of a quarter to half | With a lost zone none until second 82 | |

What failed:

- **Starving apply in the scheduler alone (1).** Its queue then held 64 flushers and 8 checkpoint batches, and an urgent snapshot waited behind all of them.
  Deferred work must not be queued. The window also reopened in each short pause of the WAL.
- **The snapshot of a log without a quorum was unscheduled only in name (2).** Its chunks went through the store's buffer as class `apply`. The busiest log gained 0.17 MB/s.
- **Other classes that yield whenever commits are slow.** A checkpoint record behind a snapshot's chunk looks like saturation. A throttled recovery took 62 s
  instead of 28. They now yield only to a long queue of entries, and apply keeps the window while snapshots write more than the WAL.
- **The old rule for a pause.** Credit now returns with each group commit, so a follower that had just resumed was paused within one round trip. One that is still writing is not.
- **Advertising the whole free queue to every needed log.** All leaders used it at once, and up to 170 of 1,475 misses were timeouts. Each now gets its present part
  of the needed replicas' bytes: none in 20 runs. A part of all bytes starved them beside the optional ones, in 19 of 20 runs.
- **Large writes limited to 100 ms of the disk.** One busy log then got less than its share: 119 appends/s instead of 145. The limit is what a commit earns.

The leader marks a needed follower with `FlagUrgent`, which v0.3.0 reads only beside a recovery index, so the wire format is unchanged. A follower cannot
tell by itself that the other one is paused. The limit is mostly in entries, so that an append of 1 MB still fits on any disk.

Only a degraded node limits credit by time. Among equal disks that would commit each log on two of them and pause the third.

A slow disk returns credit only with each group commit, so a wait of 100 ms refused even a publisher with a timeout of 60 s, whose window then fell to one. Such an append now waits for a
twentieth of its timeout. With a lost zone and no slack left, that publisher's longest wait fell from 3.7 to 0.8 s.

### After the slack has ended

The deferred writes are a debt, here 240 MB. A zone was lost at second 130, when 40 replicas had paused, and their logs waited for 29 s. Each install waited for a sync batch of up to 64 logs.
Urgent logs now have their own batches, a batch on a saturated disk is limited to 250 ms of it, and apply keeps its whole share meanwhile. The reads with which a tail finds its
acknowledged end were unscheduled, and took the whole disk; they now count as the snapshot's.

| Zone lost at second | 110 | 118 | 130 | 200 |
|---|---|---|---|---|
| Longest wait | 3.1 s; 8.6 s | 1.0 s | 4.0 s; 3 ms | 3 ms |

The short ones are from loans. **Between a pause and its loan, 5 s can be missed**, because a paused replica must write its own debt before it installs anything.

### A test that failed one run in five

`TestSlowDiskServesItsNeededReplicasFirst` allows no miss from 5 s after the kill. Traces of the failed runs showed three causes. Each row includes those above it.

| Change | Failed runs |
|---|---|
| None | 6 of 30, three times; 5 of 32 |
| The window opened whenever the WAL's queue had drained, and the snapshots' minimum rate of 2 MiB/s exceeded the disk. While the disk is needed, it stays closed and they get a tenth | 5 of 60 |
| One urgent recovery gave all of apply its whole share for 4 s. Now only that log's queued write is granted, and the share returns after 2 s | 1 and 2 of 60, without that return |
| Optional replicas kept commits at 1.3 to 1.7 s. Beside needed ones they get half of their queue | 0 of 120 |

## Admission beside a needed disk

[Counting a degraded disk's whole delay as base delay](bug-transfers-1-queue-as-latency.md) had let a queue raise its own limit. That disk now bounds its queue
itself, also for the logs that it leads, so the rule is safe. Leaders report the delay only while their quorum needs that disk. That fixed the test of
journal-23, and the 392 misses of a kill at the same moment as the slowdown. That test then still failed in 3 of 40 runs: the leader with slow fsyncs handed over whenever the other
degraded disk had one short fsync. Without that hand-over it passed 240 of 240.

With fsyncs of 200 ms, a rolling restart missed 316 to 558 appends for another reason. The stopping leader acknowledged its successor's first entry and exited. The
slow follower had not yet reported any credit, so appends got `busy`, and clients shrank their windows to one. That wait now counts as part of the hand-over, and none miss.

## Cold start

Three earlier fixes [lowered the initial limit](bug-flakes-4-cold-start.md), and refused feasible load. This one admits the same and commits it faster: on any saturated disk, apply
may fall behind by a quarter of a backlog limit.

| Disks of 3 MB/s at three times their rate; the test needs 1,186/s | Goodput in seconds 3 to 23 | In the second half of 100 s | Longest wait |
|---|---|---|---|
| Before | 1,180 to 1,274 | 1,226 | Up to the deadline |
| After | 1,475 to 1,510 in 9 runs | 1,272 | 0.9 to 1.3 s in 15 runs |

Most of the first column's gain is deferred work, and only the second is sustained. Deferring without that bound, to half of the write buffer, made verdicts flap: 24,307 timeouts in 200 s.

## Refusals that outlast an overload

A publisher pauses for 50 ms after a refusal, and the queue was 40 ms. The node idled, so its commit rate never showed the capacity.

| Rule | Result |
|---|---|
| Multiply the limit while the mean of the held bytes is below half of it | Fixed the case. But that mean trails, so limits ran from 0.3 to 1.7 MB, and 3 of 18 cold starts had 983 to 1,908 timeouts |
| **Each idle millisecond adds ten to the allowed queue, up to 200 ms** | Fixed it in 8 of 8 runs, also on disks that the load keeps 75% busy. No timeout in 15 cold starts |

The disks that [undid the earlier fix](bug-thaw-sustained-busy.md) alternate between 5 MiB/s and no limit. They had 556 to 1,585 timeouts in 5 runs before, and none in 5 with this rule and the deferral.

## Slow apply: importing against pausing

A follower on a node that is degraded by its apply requests a snapshot by itself, and installs it without dropping the later entries. That needed no change to Raft or to the transfer.
With apply limited to 200 KB/s, a backlog limit of 4 MiB and a lost zone for 30 s:

| Follower | Missed of 55,000 | Cost |
|---|---|---|
| Pausing | 3,901. A needed follower cannot pause, so its log ran at the rate of apply | |
| **Importing** | 0 | The records of the logs that apply cannot follow arrive twice |

Without the verdict, three equally slow nodes would pull from each other. The leader counts imports as pauses for the controller, which otherwise would never replace such a replica.
A leader with slow apply now hands over even while the quorum needs its disk, because only a follower can import. Without that, 3 of 20 runs missed over 800 appends.

### The pace of imports

In `s3` the p99 had risen from 6 to 8 ms to 12 to 20. Counts for each second showed storms. No quiet log reaches a quarter of its backlog limit, so the node's pool filled every 6 s, all 2,000 replicas were
short of credit together, and all imported. Meanwhile the full pool made each log checkpoint ten times as often, which frees nothing that is unapplied.

| Rule; 20,000 appends/s | Installs |
|---|---|
| At a quarter of the limit, or when short of credit | 2,000 within 4 s, and then none |
| The threshold halves with each 5% of the pool, from 25% on | 200 a second, but still a burst of 1,800 |
| **It falls continuously, with a jitter for each log; checkpoints keep their interval** | 150 to 280 a second, once 390 |

On an idle machine at 40,000 appends/s, three alternating runs then had a p99 of 10.3, 9.4 and 10.6 ms, against 6.8, 6.3 and 6.3 with v0.3.0, at 0.02% of steal. Before the fault they had 9.4, 9.3 and 8.5, against 7.9, 7.4 and 6.3.
So the fault now costs about 1 ms. v0.3.0 copied nothing in those 20 s, because its pool is larger. The two changes were not timed apart.

Logs of equal rates still import nearly together, and so do all if the verdict comes only once the pool is nearly full.

## A disk that is too slow for the WAL

In virtual time, six nodes took 2,000 appends/s of 2 KiB, and one disk had 1.5 MB/s. A zone was lost some seconds into that. One run each.

| Second of the loss | 3 | 7 | 10 | 12 | 20 |
|---|---|---|---|---|---|
| Longest wait, with the fix below | 10.0 s | 13.7 s | 17.0 s | 1.9 s | 0.7 s |
| Also no deferral of apply while the WAL's queue is long anyway, and tails that skip from 32 KiB on if urgent; not kept | 8.5 s | 15.8 s | 14.3 s | 4.0 s | |

**Fixed: one write of 8 MB.** Between two bursts the disk did not count as saturated, so apply wrote a whole buffer at once, and every commit waited 5 s behind it. That missed 1,419 appends with the loss at second 20, and none now.
A write is now at most 200 ms of the disk.

**The 11 s before the loans; [since shortened](#bounding-both-debts).** At second 7 the node has deferred 9 MB of apply, and lacks about 5 MB more. A paused replica must write the former before it installs a tail, and one that lags must write the latter. Either is
several seconds of that disk. Most pauses come only with the loss, because the new leaders have compacted what the old ones kept. The busiest logs wait longest, as the others' appends share the disk with their catch-up. A fix
would have to bound both debts to about 2 s of the disk, by pausing and flushing replicas early, or to lend sooner.

A later attempt, not kept, combined three changes: a needed follower that lags by over 60 ms of its disk takes a tail, urgent tails skip from 32 KiB on, and apply defers at most a second of the disk while the WAL's queue is long.
The waits at seconds 3, 7 and 10 were 9.9, 10.2 to 11.7, and 10.9 s. Even with its whole share, apply kept 4.4 MB in the buffers of 100 logs and had 2 MB unapplied, and all urgent installs shared the disk, so most ended together.
Lending sooner was not built: the wait is already 10 s for a loss at second 3.

### Bounding both debts

A needed follower must write either the entries that it lacks or, for a tail, the frames that it has deferred. So the disk allows at best the sum of each log's smaller debt. With 24 logs,
2 MB/s and a disk of 1.2 MB/s, a fair share of the WAL makes that 3.6 MB or 3 s after 9 s, and it grows with time. The measured 12 s came from paying the larger debt, and from waits that wrote nothing.

An entry that a lagging follower writes restores no spare, and only moves bytes from one debt to the other. Such a follower now stops, and pays its deferred frames before any second fault.

Each row includes those above it; they were not measured apart. The columns are the longest waits in virtual time, with a loss 3 to 25 s into the fault, and 4 to 120 runs unless a cell has one figure.

| Change | 24 logs, 1.2 MB/s | 200 logs, six nodes, 1.5 MB/s |
|---|---|---|
| None | 12.0 s | 8.1 to 12.5 s |
| A follower that lags for a second stops, checkpoints, and takes a tail when needed. Urgent tails skip from 32 KiB on | 7.3 and 12.9 s | 8.9 s |
| Each class has 100 ms of the disk in flight, and the WAL's queue is a third as long during urgent recoveries. An election had waited 3 s behind ordinary snapshots | 4.5 to 8.9 s | 5.7 to 7.8 s |
| An urgent log expedites its whole sync batch. It had waited 5 s for the starved writes of other logs. That replaces the return of apply's share after 2 s | 4.1 to 12.3 s | 0.3 to 5.4 s |
| A former leader's ordinary request no longer hides the urgency, and a cancelled pull drops the chunks that wait for a saturated disk | 2.0 to 12.1 s | 0.5 to 5.0 s |
| An install's own sync is expedited too. A needed follower chooses the smaller debt, and its committed entries precede new appends. Yielding snapshots get at most a twentieth of the disk | Up to 4.7 s in 120 runs at second 9 | 2.9 to 4.3 s in 12 runs at second 3, before the last change |

Without the priority of committed entries, the last cell was 4.0 to 8.3 s. Real processes then showed a wait of 19.5 s that virtual time had not: a checkpoint read its last block behind a flusher's
starved write, before its store had joined the batch. A batch now tracks its stores from the start.

**Open: buffers from before the fault.** The runs above slow the disk from the start. A healthy node holds up to a checkpoint interval of frames in memory, and a disk that then slows owes them too.
In `double_fault.py` the backlog was 10 to 11 MiB at the loss, or over 7 s of that disk. Stopping early cannot pay that in time.

| Longest wait | Before | After |
|---|---|---|
| `double_fault.py`, 1.5 MB/s, a zone lost 4 or 7 s later; two clusters on four cores | 9.8 and 9.9 s | 4.7, 5.4, 5.7 and 8.4 s |
| Virtual, 100 logs, 6 s of load, then 1.8 MB/s, and the loss 4 s later; 3 runs | 5.9 to 8.2 s | 3.6 to 4.6 s |
| The same with 1.2 MB/s, for a fault of 13 s; 3 and 7 runs | 12.7 to 13.8 s | 7.0 to 11.1 s |
| The same with 3 MB/s; 3 runs | 0.3 to 1.0 s | 0.2 to 1.1 s, once with 33 `busy` |
| Virtual, 3 MB/s, the loss after 100, 110 and 118 s, when the slack has ended | 13.5, 0.3 and 12.7 s | 9.4, 0.1 and 1.0 s |

Only a tail that leaves the acknowledged entries in the WAL would be independent of that debt. It needs a snapshot record that keeps earlier entries, and was not built.

With a disk of 3 MB/s, the kill, the rolling restart and the lost zone missed nothing. The catch-up missed none alone on four cores. With three clusters on them it missed 0, 0, 2, 58 and 76, against 16 and 75 before.
The slow node now has 4 to 15 pauses by second 25 of that case, where it had none.

## A slow link that a quorum needs

With one follower dead, 400 KiB over a link of 50 KiB/s never committed. The leader's probes waited behind the entry, so after 1 s it took the follower for unresponsive and stepped down, and its successor sent the entry again.
The failure detector knew better, because bytes kept arriving. It now reports for how long its own probes have waited, and Raft's timeouts grow by that: the append takes 8.5 s.

That applies only while a peer of the log is suspected. Otherwise a follower behind such a link would count as a spare, and keep a paused one from becoming urgent.

## Hand-overs on slow disks

After a redirect, the Go client kept one append in flight until its result. That was one of [the six writes in sequence](bug-journal-15-slow-fsyncs-everywhere.md). A node that does not lead answers at once, so the client now
sends the rest after 150 ms of silence.

| Case | Before, 3 runs | After, 10 runs |
|---|---|---|
| handover-1: misses | 266 to 297 | 16 to 155, median 22 |
| journal-15: misses | 120 to 200 | 48 to 120 |
| Failover with fsyncs of 500 ms: longest wait | 5.0 to 5.5 s | 3.9 to 4.5 s |
| The same with 700 ms | 10.7 to 13.9 s | 10.3 to 13.5 s |

The other five remain. At 400 ms each they exceed 2 s, so journal-15 needs appends before the first commit of a term, and votes that are requested before the candidate's own is durable. Neither was built.

## Real processes

Six nodes and two generators shared four cores, with under 4% of steal and one run each. The second fault was a kill, a catch-up, a rolling restart or a lost zone, and the slow node had
a disk of 3 MB/s, fsyncs of 200 ms or apply at 200 KB/s. All twelve combinations missed nothing, and the longest wait was 1.4 s. Some had faults of 10 to 20 s instead of 30.

**A disk of 1.5 MB/s, too slow for the WAL alone, misses the 5 s.** With a zone lost 7 s into that fault, logs waited for up to 13.4 s, and 6,231 of 19,757 misses were timeouts. Its replicas
were already behind, and no loan had begun.

Three equal disks at 1.5 times their rate, with one run each. The limit is the disk's rate divided by two writes of each record with its headers.

| Disks; appends; logs | Limit | Goodput in the second half | Pauses | Timeouts |
|---|---|---|---|---|
| 40 MB/s; 16 KiB; 16 | 1,190 | 1,137; 1,191 before this work | 0; 0 | 91; 823 |
| 20 MB/s; 1 KiB; 16 | 9,100 | 9,288 | 0 | 0 |
| 20 MB/s; 1 KiB; 2,000 | 9,100 | 8,368 | 0 | 0 |
| Virtual, 10 MB/s; 32 KiB; one | 149 | 132; 99 before | 0; 0 | 0; 0 |

So the earlier fall to a third did not appear with a rate for each node. Disks of over 40 MB/s were not tried. Letting apply use the window while the WAL is idle raised the last row to 134, but
quiet logs then missed appends in 2 of 4 runs, so it was not kept. No leader slows down for a healthy follower that is only a little slower; one that was 10% slower did not pause within 80 s.

## Independent test

Five runs of 70 s on real processes, with 1,500 to 9,000 appends/s, of which a third had keys and half came from a client without retries. One node had apply at 100 KB/s or 1 B/s, or a disk of 1.2 or 1.5 MB/s.
It was killed or lost power while it received snapshots, if any arrived. Other faults were frozen and dead peers, transfers of leaders, and a power loss on all nodes.

Of 1.1 million acknowledged appends none was lost or moved, and none of 44,617 refused ones was stored. Every repeated key returned its offset. No replica passed its backlog limit,
and each cluster became healthy and passed `weir verify`. The checker found both of two falsified outcomes. Logs waited for 3.7 s beside apply at 1 B/s, and for 8.4 s beside the disk of 1.2 MB/s, as described above.

### Independent test of the bounds

Three real nodes took 2 MB/s on 4 or 40 logs. In each of 16 rounds one disk was limited to between 1 and 3 MiB/s, a second node lost power after 7 s, and the other two 1 to 5 s later. In four rounds the last healthy node's disk was then erased.
None of 137,000 acknowledged appends was lost, and `weir verify` passed. The first two nodes alone missed no append from 3 s after their start.

`weir verify` reads in the class of client reads, which got 0.2 MB/s on nodes with alternately slow fsyncs. With fsyncs of 200 ms, about 30 MB took 6 s beside one such node. Beside two it had not ended after 25 s, and took 3.5 s once they were healthy.
7c506e4f, before these bounds, had the same times. Each expired `--timeout` was reported as `stream terminated by RST_STREAM`.
