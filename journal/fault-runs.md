# Long fault runs and the membership targets

## Problem

The simulator models the WAL, apply, the transport and the catalog, and the package tests inject one fault at a time.
These runs overlap faults on the real code. They were designed independently of it, and found five
product defects, and no lost, duplicated or reordered append and no stale read.

All machines are virtual, and differ in speed by up to a factor of 2. "One machine" has 8 cores and one disk for all
nodes and the generator. At 40,000 appends/s it is near saturation, so its latencies say little.

## Randomized run

`scenario -seed N random`, on one machine: 6 nodes, 50 logs, 4,200 appends/s and 400 reads/s. Each episode gives one
to three nodes a fault, of 19 kinds, during an operator's request. Majorities fail on purpose, so 7 to 11% of appends
end as busy or timed out. P5 is checked in the episodes with a single fault.

| Commit | Seed | Minutes | Acknowledged appends | Reads | Slowest resume (limit 5 s) | Result |
|---|---|---|---|---|---|---|
| fa95427 | 108 to 111 | 1 | | | | **Failed** for 110: finding 1 |
| 32d4d31 | 108 to 111 | 6 | | | | **Failed** for 110 and 111 (finding 2) and 109 (finding 5); 108 was stopped |
| d54bdb1 | 108 | 30 | 6,919,977 | 674,036 | 0.93 s of 62 | Passed |
| d54bdb1 | 109 | 30 | 6,957,045 | 679,337 | 1.50 s of 69 | Passed |
| d54bdb1 | 110 | 30 | 7,134,747 | 692,284 | 0.91 s of 59 | Passed |
| d54bdb1 | 111 | 30 | 7,079,617 | 691,182 | 0.93 s of 69 | Passed |
| 90300ef | 212 to 215 | 14 each | 13,143,138 | 1,291,130 | 1.40 s of 124 | Passed |

Each 30-minute run had 12 to 22 faults of each kind, 3 to 18 power losses on all nodes, over 3,000 elections and about
7,000 snapshots. The slowest return to health was 17.7 s, and peak resident memory 556 MiB. No 30-minute run was made
on a commit after d54bdb1.

## Real machines

`scenario -servers ...` from an eighth machine, against 7 machines with 2 cores: 200 logs with 3 or 5 replicas, 3,150
appends/s, `--backlog-limit-bytes 4MiB`. Power loss dropped unsynced writes below the file system. Every run had power
loss on one and on all machines, partitions, packet loss and a disk limited to 20 operations/s.

| Commit | Seconds | Further faults | Acknowledged appends | Reads | History and `weir verify` |
|---|---|---|---|---|---|
| 32d4d31 | 560 | One-way partition, pause, erased disk, clock step, overlapping failures | 1,740,181 | 166,123 | Passed |
| 70cd7f3 | 610 | Five really full disks | 1,855,362 | 176,301 | Passed |
| 8e435ee | 300 | Erased disk | 914,199 | 87,371 | Passed |

Deadlines were missed only while some logs had no reachable majority, with one exception: **20% packet loss on one
machine** for 20 s cost 659 and 523 of 60,000 appends. 10% cost none. A likely cause is that the node is not suspected
for long enough to lose its leaders. [scale.md](scale.md) has the fix.

## Membership targets

One machine, 2,000 logs, 40,000 appends/s unless stated. Where two figures are given, the second is from 54fda4f.

| Scenario | Target | Measured |
|---|---|---|
| `rolling-restart` | No missed deadline, also while decommissioning | **Missed in 7 of 20 runs** (up to 2,941 appends) before finding 3 was fixed; in 0 of 13 after |
| `zone-loss` | Resume within 5 s | 1.10 s, 1.07 s. Until the zone had recovered, 5,694 and 0 appends missed their deadline. |
| | A destroyed node is replaced, with no missed deadline | In 24 s and 20 s with `--repair-after 15s`; 0 missed |
| `growth`, at 10,000/s | Replicas and leader load within 15% | 2.4% and **24.9%** before finding 4 was fixed; 2.6% and 4.4% after |
| | Then nothing moves | The last move was after 43 s, and none followed for 60 s |
| `growth`, at 40,000/s | The same | **Not shown.** A limit of 175 s ended the run before a minute without moves. The cause was not examined. |
| `catalog-down` | Appends, reads, failover, restart, new client | All work; 0 missed; failover in 0.50 s, 0.94 s |
| `restart-time` | Ready within 5 s | 0.85 s, 0.90 s with 400,000 records, and a warm page cache |
| | No slower with ten times the history | 0.92 s, 1.06 s. That is 8% and 18% slower, from single samples; the scenario allows 25%. |
| `idempotent-retries`, at 2,000/s | Each key is stored once | 130,735 and 137,525 keys, over 100,000 retries from other clients and 20 leader kills each; no duplicate |

## Findings

| | Symptom | Cause | Fix |
|---|---|---|---|
| 1 | A node could not start after a bit flip. | The damaged record had a live idempotency key. | Finding 8 of `raft-review.md`, made at the same time |
| 2 | A log stayed without a spare replica. | A new replica knows only the leader as a source, and a source did not repair damage that it found. | It does now. `damaged-source` fails without the fix. |
| 3 | A rolling restart missed deadlines. | `weir status` said healthy while the restarted node still loaded its WAL. It then got the next node's leaders, and could not acknowledge. | A replica counts as recovering until it has replayed. |
| 4 | Leader load ended 25% from even. | One append/s was added to each log's load, a sixth of the total. | It is a minimum now. |
| 5 | A node could not restart: its port was in use. | Test ports were inside the kernel's ephemeral range, and another test cluster could select them. | They are below 16384 and reserved. |

Wrong guesses for finding 3: paused followers, and a saturated disk. The error said "backlog is at its limit", which
is the text of every busy. Printing the leader's state at each refusal showed a proposal that was committed and a second
old. The runs after the fix also contained a change that holds back leader transfers while all disks are slow.

New replicas then copied only from the leader. They now take their sources from the catalog.

## Tests that changed

- `TestFullWindowAtFailover` had been narrowed to stall only the logs that fill the pool, and to allow 4 s. It did fail
  with the reserve removed, but asserted neither that the suffix was the largest nor that the pool refused it. It now
  asserts both, stalls all apply and allows 1 s. One of its six cases cannot pass so: four logs with full suffixes and
  unapplied entries of their own exceed the shared reserve. That case resumes apply, and the guarantees state the limit.
- `TestDeadNodeIsRepairedAndDiscardsItsReplicasOnReturn` had required an empty node, which balancing can refill. It
  requires that no former replica ID remains. IDs are never reused, so that is as strict.
- `full-disk` failed twice on 2 cores. Its probe was admitted before the leader noticed, and waited for 30 s, which is a
  correct timeout. The probe must now be refused at its first attempt, 2 s after the disks fill.
- With `growth`, `zone-loss` and `random` at once on 2 cores, 3 of 7 runs failed with busy errors. Large clusters now run
  one after another. The whole package then passed on 6 of 7 machines with 2 cores, in 178 to 237 s. The seventh hit the
  second half of finding 5, and this trial was not repeated after its fix.

## Fuzzing

All 19 targets of commit 32d4d31 ran for 10 minutes each, with one worker, and found nothing.

| Package | Targets | Executions, millions |
|---|---|---|
| `transport` | `FuzzReadFrame`, `FuzzDecodeHello`, `FuzzDecodeMessages`, `FuzzDecodeWitnesses` | 2.1, 3.7, 3.7, 4.3 |
| `store` | `FuzzFrame`, `FuzzIndexBlock`, `FuzzStoreFile` | 3.3, 7.0, 0.03 |
| `wal` | `FuzzRecovery` | 0.6 |
| `snapshot` | `FuzzDecodeRequest`, `FuzzDecodeReply` | 3.2, 4.0 |
| `sequencer` | `FuzzSequence`, `FuzzDecodeState` | 3.3, 4.4 |
| `raft`, `replica`, `apply`, `record` | One each | 2.3, 5.6, 5.8, 2.0 |
| `liveness`, `catalog`, `api/weir/v1` | One each | 4.0, 2.6, 1.6 |

`FuzzAppendDecoder` was added later. It ran for 10 minutes with one worker (1.9 million inputs), and so did the client's `FuzzResponseDecoders` (1.7 million). Neither found anything.

## Runs during the rewrite of the hot paths

`random` at full size for 4 minutes each, on tmpfs, with a new build each time: seeds 301 to 308, on commits from c7d5f73 to
0c5a346. All eight passed.

## Real machines, after the rewrite of the storage path

Direct segment writes, shared `syncfs` and reused segment files had not met a real power loss. This check was
independent of those changes. Both runs had the same load, limits and schedule: 7 virtual machines with 2 cores in three zones,
ext4, no TLS, `--backlog-limit-bytes 4MiB --memory-limit 512MiB`, and two phases of 400 s.

| Phase | Faults |
|---|---|
| Storage | Power loss on all machines (8 times, 3 of them within 10 s), on five, and on one (7 times: 4 just after a restart, and one with the disk at 10 MiB/s) |
| Network | Partition of a node, of a zone, of two links and of all zones; one-way in each direction; 20% loss on one node; 2% loss with reordering and duplication on all; a frozen node and zone; a disk at 20 operations/s; clocks an hour ahead and behind; a machine replaced, then without power twice; power loss on all and on a zone |

`scenario -servers` ran beside a second load with its own checker, a one-off program that is not in the repository. That
load wrote 34 MB/s to 12 logs with `--retention-bytes 128MiB`, 7 of them with one replica, and read each record back
48 MB behind the end, before retention removed it. The network phase had only the 5 replicated ones. On about 50 quiet
logs it measured the gaps between acknowledgements, and used cursors, key lookups, readers and three competing
conditional writers. In each storage phase about 190 trimmed segment files were reused, judged by their inodes.

| Promise | Method | 39e6d63 | 73e6338 |
|---|---|---|---|
| P1, P2: each acknowledged append once, at its offset, in order | Every byte compared | 5,530,393, no violation | 5,546,323, no violation |
| P1: replicas agree | `weir verify`, 6 times | Passed | Passed |
| P1: no damage hidden by a repair | Diagnostic logs, repair and scrub counters | None | None |
| P2: no stale read | Reads; key lookups | 234,842; 80,956 | 235,420; 82,241 |
| P3: explicit outcome, and no refused append stored | Both histories | Held | Held |
| P4: backlog within 4,194,304 bytes | Peak metric, each second | 4,193,795 | 4,193,795 |
| P5: resume within 5 s | Longest gap while a minority failed | 1.13 s | 1.15 s |
| | From the restart after a power loss on all | 2.9 s | 3.5 s |
| Memory within 512 MiB; WAL within 3,168 MiB | `VmHWM` and the metric, each second | 486; 529 MiB | 490; 593 MiB |
| A repeated idempotency key returns its offset | Repeats from another client | 118,629 | 118,733 |
| A conditional append is stored only at its offset | Acknowledged ones | 73,139 | 74,916 |
| A cursor has its last acknowledged value, or that of a slow or failed update | Reads | 80,867 | 82,147 |
| A replaced machine's replicas are rebuilt at once | Moves started, for 306 replicas | **704, none of the first 306 to it** | 306 |

While a minority failed, the scenario's load missed 18 deadlines in the first run, all at 20% loss, and none in the second.
No node exited by itself. One cursor read of the first run returned an earlier update's value, as P2's limits allow.

**Finding 6.** The replaced machine stayed empty for 25 s. Its join starts a controller round, which came before its first
report, so the repair chose other nodes, and balancing then copied replicas back. Redundancy was restored, but a node
that had lost only its WAL would not have used its kept records. `lost-wal-keeps-records` has three nodes, and so no other
choice. The repair now waits up to 10 s for the successor. `empty-disk-refilled` failed for 6 of 6 erased disks without that.

**The check can fail.** The second checker reported a swapped, a lost and a refused but stored record in altered histories.
Four single-node clusters then had three real power losses:

| Build | Result |
|---|---|
| No `fdatasync` or `syncfs` | The node refuses to start: its WAL is corrupt. |
| Segments are never synced | `weir verify` fails for all 6 logs, and the diagnostic log names the damage. |
| A checkpoint does not flush the write buffer | The same |
| Unmodified | 55,349 appends, no violation |

**Not shown.** These machines keep direct writes through a power loss and never tear a 4 KiB block, so a lost write to a
reused file is covered only by the package tests. The peaks of a process's last second are missing. Full disks, old disks,
TLS and retention by age were not part of these runs.

## Full size, after the work on speed

One run each on 2027-01-08, on builds from 2301ab3 to f5c85e1. No run broke a promise. `random -seed 901` ran for 30 minutes on
2301ab3 and checked 6,851,332 appends. [docs/performance.md](../docs/performance.md) has the figures. These targets were missed:

| Scenario | Crowded cores | Idle machine | What is known |
|---|---|---|---|
| `s3`, p99 <= 10 ms | 29.6 ms | 17.3 ms | On the crowded machine the tail rose once the slow node's backlog was full and its snapshots began. It had been 8.6 ms on tmpfs. The slow node's WAL reads, copying forward and snapshots share the others' disk, but this was not traced. |
| `s1-many-logs`, p99 <= 10 ms | 13.4 ms | 10.1 ms | No pause any more. Each commit needs both healthy nodes, so it takes the slower of their two fsyncs. |
| `overload`, 90% of the peak | | 36% of the best step, 49% of the sustained one | It also got 66,000/s with 181,000 offered, so the disk's slow periods (`sustained-rate.md`) are part of it. The scenario does not separate them from the overload. |
| `s3-small-limits` | 16.1 ms | Met: 8.0 ms | |
| `one-log-slow`; `slow-readers` | 12.4; 33.1 ms | Met: 6.0; 7.4 ms | With readers, p99.9 rose from 8 to 90 ms, and 212 leaders moved. |
| `everyone-slow`, after the drain | 14.3 ms | Not run | |
| `move-all-replicas`, no miss | 12 of 516,857 got busy | Not run | The log was changing its leader. |

Running two scenarios at once beside builds was a mistake for latency: the disk's interrupts arrive on one core, which the other
scenario kept busy.

All 21 fuzz targets then ran for 10 minutes each, with one worker, and the simulator for 100,000 seeds. Neither found a failure.

## Full size, on the first release's code

One run each of 566d018.

**`bit-flip` failed, and the scenario was wrong.** It flipped a bit in a record that was over a second old, and required a new node ID. At
40 MB/s that record's WAL segment had been checkpointed and retired. A build that printed the replayed segments showed this in four
failures of five runs: the damage was in segment 23, and the replay began at 24. The history checks passed in the first failure, and were not looked at in
these four. The scenario now stops the node's apply first, so the record must be live, and waits until later frames follow it. Its
expectations are the same. It then passed four runs of four at full size, and three of three at the small size.

`random` ran for 30 minutes with seed 1201, and checked 7,058,703 appends. The client then got three fixes (`client-retries.md`). On 918b560,
seed 1302 checked 6,923,191 appends and 677,926 reads, and the slowest of 64 resumes took 1.0 s. Seed 1301 was stopped after 7 minutes, for the third fix.
Every disk and membership scenario, `s1-one-log`, `s1-many-logs`, `s1-worst`, `s2` and `s3` then met all its targets on 918b560, and the simulator passed
100,000 seeds. `slow-volume` passed with `-duration 120s` on tmpfs. The other backlog and snapshot scenarios ran only on 566d018.

Three scenarios and a build at once raised the steal to 13 to 19%. `s1-one-log` then had a p99 of 12.9 ms and `s3` of 25.3 ms, against 3.1 and 5.9 ms alone.

## Scenarios on 2 cores

At 851905f, `go test ./test/fault` on 2 cores took 361 s. The three `thaw-on-busy-disks` scenarios missed deadlines, and
`one-log-slow` had 15 elections. Beside the other packages, `growth` and `hung-disk-replaced` missed deadlines too. Each of
the six passed alone on 2 cores, so the thaw scenarios now run alone. A whole run on 2 cores has not passed yet.
