# Tails, loans and key files on an otherwise idle machine

These mechanisms were first measured beside other load. The runs below had one virtual machine with 32 AMD EPYC cores and one disk to themselves, and no backup.
The host had other tenants, so each figure has its CPU steal. Every run is listed, in order. A case without a figure for v0.3.0 (ffa0747) was not run on it.

## The main job

Commit 6b860542 alternated with v0.3.0, each with its own `go run ./test/fault/cmd/scenario -duration 20s NAME`, at 40,000 appends/s.
No run of `s1-many-logs` or `s3` missed a deadline, and all passed the history check and `weir verify`.

| p99 in ms; the target during the fault is 10 | v0.3.0 | 6b860542 |
|---|---|---|
| `s1-many-logs`, before the fault | 7.3, 6.7, 13.0 | 10.0, 7.7, 19.4 |
| From 3 s after its onset | 8.3, **10.3, 18.3** | **15.1**, 9.8, **25.1** |
| Steal, % | 0, 0, 1.0 | 0, 0, 1.5 |
| `s3`, before the fault | 5.4, 7.0, 9.3 | 9.4, 6.8, 12.4 |
| From 3 s after its onset | 6.3, 6.3, 8.0 | **12.4, 14.6, 19.8** |
| Steal, % | 0, 0, 0.3 | 0, 0, 0.7 |

`s3` has regressed, although its slow node recovers in 1.1 s instead of 3.7 to 5.1. The nodes used 4.5 to 5.4 cores instead of 4.2 to 4.6. It was not profiled. One suspect is that
the slow node now [imports while it replicates](needed-replicas.md#slow-apply-importing-against-pausing). The ranges of `s1-many-logs` overlap.

| `s2` with about 1 GB of history | v0.3.0 | 6b860542 |
|---|---|---|
| The log has a spare after | 21.6 s | 0.3 s in all three |
| The history is complete after | 21.6 s, or 1.23 × S/(R − W) | **Unfinished, 125 and 128 s**, or 2.2 × S/(R − 2W); the target is 1.3 |
| MiB received; needed | 1,870; 1,871 | 1,185 and 1,219; 1,074 and 1,083, and 274 missed in interruptions |
| Missed appends | 0 of 1.5 million | 0 of 5.6 and of 5.7 million |
| Steal, % | 0 | 1.8 and 0 |

The driver's limit of 170 s, which was too short, ended the first run before its result, and the others during their read-back. So **no run of the new `s2` was verified**.
All three also missed "the reported lag falls": the API had 1,073 to 1,082 MiB, from 991, and the leader's metric had under 1 MiB.

The remaining runs are of commit 6ac81a6a. With 3,000 publishers at 9,000 appends/s and one zone killed for 15 s, 0 of 360,000 appends missed, and all were read back.
The p99 was 79 ms, at 0.4% steal.

## Keys and many logs

| Case | Result | Steal, % |
|---|---|---|
| 100,000 keyed appends/s of 16 bytes for 80 s, `--memory-limit 1GiB` | 0 of 8 million missed in both runs. p99 13 and 11 ms; one node's peak RSS 638 and 689 MiB | 0.4, 0 |
| 20 million keys with that limit | The longest wait is 85 and 90 ms when one node restarts, and 1.2 s when all do | 0.1 |
| `bench/logs -phases burst`: 80,000 idle logs in 5 s | 0 missed in three runs. p99 138, 687 and 546 ms | 0.5, 7.5, 8.9 |

In the 10 s after a burst, the median node still used 26 to 27% of a core.

`bench/keys` stored 40 million keys on three nodes in 88 s. Runs of 10 s at 5,000 appends/s of 1 KiB then alternated. None had a missed append or a wrong answer.

| | Without keys | With keys |
|---|---|---|
| p99, ms | 15.8, 4.7, 4.0 | 22.9, 7.9, 13.0 |
| Longest wait, ms | 34, 16, 10 | 37, 58, 59 |
| CPU time per append on all nodes, µs | 873, 465, 466 | 523, 515, 494 |
| Steal, % | 1.1, 0.1, 0 | 0.2, 0, 0 |

The first run began 5 s after the fill, and probably includes its background work. In the last two pairs, keys cost 6 and 11% more CPU time, and 1.7 and 3.3 times the p99.

## Repairs

One run of each build.

| Case | v0.3.0 | 6ac81a6a | Steal, % |
|---|---|---|---|
| A damaged block in a log of 3.08 GB, on a leader's disk of 200 MB/s | Unreadable for 20.5 s | No read fails; the first takes 0.01 s | 0.1; 2.0 |
| One of twelve nodes is killed, with 603 MB, disks of 40 MB/s and `--repair-after 5s`: every log has a spare after | 14.0 s | 5.7 s | 3.7; 4.8 |
| The best rate of its copies, in disks; the target is 10 | **2.3** | **2.9** | |
| One of six nodes has a disk of 3 MB/s and another is killed, at 4,000 appends/s: missed of 260,000 | **33,478** | 0, with a p99 of 266 ms and a maximum of 953 | 0.4; 0.1 |
