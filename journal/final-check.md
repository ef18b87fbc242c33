# The final check

## Problem

The promises and the targets for many machines had to be checked independently on the finished code. The runs found two
defects of the client, which were fixed meanwhile ([client-retries.md](client-retries.md)), so each figure names its commit. They found no lost,
duplicated or reordered append and no stale read. [What remains](#what-remains) lists the open findings. [The second round](#the-second-round) checks v0.2.0.

All machines were virtual, as in [scale.md](scale.md): ext4, 4 GiB per core, and a user-space tunnel with a round trip of about 2 ms that
runs on their own cores. Their speeds differ by up to a factor of 2. TLS was on everywhere. Each figure is from one run, on 2027-01-08.

## The promises

### Method

A one-off program, which is not in the repository and shares no code with `test/fault`, recorded every call of its clients for 620 s and then
read every log back. It is the second checker of [fault-runs.md](fault-runs.md), extended. That version accepted the removal of records from a
large log without retention, and had no TLS, idempotency keys, batches, timestamps or retention by age.

Three clusters of two-core machines ran at once, with `--backlog-limit-bytes 4MiB --memory-limit 512MiB`. Their faults spanned 600 s. A power
loss dropped unsynced writes below the file system.

| Cluster | Load | Faults |
|---|---|---|
| 7 machines in 3 zones | 161 logs with 3 or 5 replicas, 5,000 appends/s, 17 MB/s | Power loss on one machine (5 times), a zone, five machines (2) and all (5). Partition of a node, of a zone and of all zones, and one way in each direction. 20% loss on one node; 2% with reordering and duplication on five. A disk at 20 operations/s. A frozen node and zone. Clocks an hour ahead and behind. A replaced machine. |
| 3 machines | 27 logs, one of which grows to 1.7 GB | An old copy of a directory, started beside a lagging node while the only current one is down. Two erased disks, one of them at 25 MiB/s, each rebuilt by snapshot through 4 to 7 power losses. Power loss on all (4). One, two and three full disks, with a restart. |
| 1 machine | 10 logs with one replica | Power loss (7) |

### Results

A rehearsal on b00bcac, with 4,469,401 acknowledged appends and a few faults less, found no violation either.

| Promise | Method | 566d018 | 918b560 |
|---|---|---|---|
| P1, P2: an acknowledged append is stored once, at its offset, without gaps and in its client's order | Every byte of every acknowledged append compared | 4,498,425 | 4,502,323 |
| P1: the same on every replica | `weir verify` midway and at the end. Each replica of the large log leads and serves all of it. | Passed | Passed |
| P1: no damage hidden by a repair | Repair and scrub counters, diagnostic logs | None | None |
| P2: no stale read, and none of a record that is missing later | Reads; key lookups | 37,631; 197,931 | 37,740; 195,844 |
| P3: every append has an explicit outcome | The slowest, with a timeout of 2 s | 2.07 s | 2.08 s |
| P3: a busy append is never stored, and one that timed out at most once | Busy; timed out | 58,216; 106,069 | 46,611; 108,821 |
| P4: backlog within 4,194,304 bytes | Peak metric, each second | 4,193,795 | 4,193,795 |
| Memory within 512 MiB; WAL within 3,168 MiB | `VmHWM` and the metric, each second | 479; 401 MiB | 481; 369 MiB |
| P5: appends resume within 5 s | Longest gap of any log while a minority failed | 1.08 s | 1.47 s, at 20% loss |
| | From the restart or the healing of a majority | **5.8 s** | 4.3 s, after the old copy |
| A batch is atomic; timestamps never change or decrease | All records | Held | Held |
| A repeated idempotency key returns its offset; another payload is refused | Repeats from any of three clients, up to 90 s later | 106,418; 35,351 | 106,519; 35,496 |
| A conditional append is stored only at its offset | Three competing writers | 124,293 | 119,502 |
| A reader returns each record once, across failovers | Records | 369,965 | 370,602 |
| A cursor has its last acknowledged value, or that of a slow or failed update | Reads | 197,914 | 195,824 |
| Retention never removes early | By age (60 s): removals, against the client's monotonic clock. By size: at each read. | 1,023, after at most 81 s | 1,027, after at most 81 s |
| A read-only or revoked token cannot append, also after power loss | Refusals | 16,710 | 16,709 |
| An old copy helps to elect no leader that lacks acknowledged appends | No acknowledgement until the current node returns | Held | Held |
| One full disk stops no log. With more, appends get busy and reads work. | Resumes after space is freed | 1.2 s | 1.0 s |
| An empty disk is rebuilt with no operator step, and keeps its progress (I7) | Directory size across power losses; `healthy` at the end | Held | Held |

The 5.8 s broke P5. Its cause was [the client's queue](client-retries.md#a-queue-whose-head-is-always-about-to-expire). The rehearsal had shown 4.2 s, which
passed and was overlooked. While the old copy's peer was down, before the majority failed, 742 appends got busy on 566d018, and none on 918b560. That was not diagnosed.

**The check can fail.** It reported altered histories with a swapped, a lost, a duplicated and a refused but stored record, a decreasing timestamp and
an early removal. It reported real logs whose retention or idempotency window was shorter than it assumed, and a token with too many rights. In every run, a fourth
cluster of one machine ran a build that never syncs segments, and `weir verify` failed there after the power losses.

**Not checked here:** flipped bits, `weir log recover`, decommissioning, rolling restarts, HTTP, reads by time, and S1 to S3 at full size. `test/fault`
covers those on one machine. These machines keep direct writes through a power loss and never tear a 4 KiB block, so a lost direct write of a
snapshot chunk is covered only by the package tests. The peaks of a process's last second are missing.

## 60 machines

Two cores each, 2,000 logs, and 8 generators with four cores. The check above ran at the same time on other machines. The target for p99 is 1.5 times the idle floor's.

| 40,000/s for 10 minutes | Floor: p50, p99 | Missed of 24,000,000 | p50 | p99 | Slowest | Target |
|---|---|---|---|---|---|---|
| 566d018 | 5.9, 11.4 ms | 0 | 6.9 ms | **19.5 ms** | 164 ms | 17.1 ms |
| 918b560 | 5.5, 12.6 ms | 0 | 7.4 ms | **21.1 ms** | 206 ms | 18.9 ms |

On 566d018 the floor's p99 beside the load was 15.4 ms, and the two generators without CPU steal saw 16.7 and 17.5 ms. On 918b560 those without steal saw
17.8 and 18.2 ms, and the one with 19% saw 28.3 ms.

Each fault lasted 14 s in a run of 1,000,000 appends, on the leader of the busiest log. A cell has the missed appends, the slowest append in ms, and the p99
from 3 to 13 s after the onset on the victim's logs and on the others. The target is no miss and 20 ms. All runs began over 10 minutes after the first load had ended.

| Fault | 566d018 | 918b560 |
|---|---|---|
| Killed | 0; 135; **23.1**, 21.9 | 0; 131; **53.3**, 22.8 |
| Power loss | **1**; 845; 16.0, 18.3 | 0; 84; **25.4**, 23.9 † |
| Frozen | 0; 787; 19.0, 20.8 | 0; 854; **25.3**, 17.8 |
| Partition | **4**; 786; **28.0**, 22.2 | 0; 813; **23.4**, 18.4 |
| One way | **3**; 732; 17.0, 17.3 | 0; 527; **23.3**, 19.9 † |
| Disk at 20 operations/s | 0; 89; 15.6, 20.5 | 0; 94; **26.0**, 18.6 |
| Apply at 100 KiB/s | 0; 66; 18.3, 19.7 | 0; 94; **21.2**, 20.0 |
| A zone cut off, with a deadline of 10 s | **26**; 1,087; 26.0, 21.5 | 0; 1,097; 26.3, 22.9 |

† The controller had moved the busiest log's leader off the victim before the onset, and the budget allowed no repeat. The power loss hit no leader of a loaded log, as far as
the latencies show. On 918b560 the busiest leader's power loss and one-way partition are therefore not shown. The 53 ms after the kill was not diagnosed.

On 566d018, three more runs hit a node that no longer led the busiest log, and were repeated for that reason: a power loss (5 missed, p99 28.5 ms) and
two one-way partitions (2 and 1 missed, 36.4 and 17.0 ms). Every generator's first error was that of [an unregistered producer](client-retries.md#registering-a-producer).

Rate steps of 12 s on 566d018, with p50 and p99 in ms. Only the marked one missed appends.

| Appends/s per machine | 6 machines, 200 logs | 15 machines, 500 logs | 60 machines |
|---|---|---|---|
| Idle floor | 7.1, 16.4 | 6.5, 14.3 | 5.9, 11.4 |
| 667 | 12.4, 26 | 7.8, 20 | 7.3, 27 |
| 1,333 | 11.3, 23 | 9.6, 28 | 10.5, 40 |
| 2,000 | 11.6, 26 | 11.8, 38 | 15.5, 52 |
| 2,667 | 11.7, 26 | 13.1, 35 | 19.4, 60 |
| 3,333 | 12.0, 28 | 14.3, 39 | 23.0, 67 |
| 5,000 | 12.2, 26 | 17.6, 51 | 28.4, 83 |
| 6,667 | 16.5, 38 | 20.2, 52 | 37.6, 114 |
| 10,000 | 21.8, 86 | 31.4, 124 | |
| 13,333 | 30.2, 135 | 42.0, 232 | |
| 20,000 | 79.6, 622 | 114, 1,164; 1.4% missed | |

**400,000/s within 50 ms is missed, and so is an equal rate per machine.** The best steps within 50 ms were 6,667, 3,333 and 1,333 per machine. These runs were not profiled.
[scale.md](scale.md#second-series) traces the limit to the machines' cost per packet, and the tail to CPU steal.

## 100,000 logs

One core per node, 100,000 appends/s on 10,000 of the logs, and `--repair-after` of 20 and 25 s. The victims were frozen, killed 15 s later, and restarted after the load.

| | 300 nodes and 20 generators, 566d018 | 981 nodes and 19 generators, 89131da |
|---|---|---|
| From the first process's start until all logs exist | 28 s | 60 s |
| Floor: p50, p99 | 5.1, 11.0 ms | 5.0, 11.9 ms |
| The median idle node: peers, CPU, resident memory, traffic sent | 16, 3.5%, 337 MiB, 229 kB/s | 16, 3.5%, 319 MiB, 232 kB/s |
| The controller's node, idle: CPU, planning, memory, reports, traffic sent | 10%, 5.4%, 737 MiB, 2.6 kB/s, 386 kB/s | 10%, 3.7%, 712 MiB, 5.4 kB/s, 576 kB/s |
| The same under load: CPU, planning, reports | 28%, 16%, 127 kB/s | 26%, 11%, 205 kB/s |
| Peers under load: median, highest | 24, **76** | 16, 18 |
| The first load, of 60 and 30 s | **33** of 6,000,000 missed; p50 16 ms, p99 226 ms | 18 generators: none of 2,842,020; p50 8.0 ms, p99 69 ms. One: **10,408** of 157,890. |
| One machine lost | No miss; slowest append 0.9 s | Not run |
| Machines lost with the controller | 16 | 50 |
| Logs that they led: missed, slowest append | 0, 1.4 s | 0, 2.3 s |
| Logs that they followed | 0, 1.3 s | **3, 9.1 s** |
| The other logs | 0, 0.7 s | 0, 3.7 s |
| Their p99 by second: before the loss; afterwards | 85 to 168 ms; 68 to 485 ms | 64 to 542 ms; 58 to 261 ms |
| Appends that failed on logs without a majority | 29,642 of 8,000,000 | 50,942 of 6,631,380 |
| Repair | 16,599 replicas, from 34 to 59 s after the onset | Not recorded |
| Acknowledged records read back | All correct | All correct |
| `weir verify` | Passed. An earlier call refused 24 logs whose replicas were moving. | Not run |

For comparison, the median idle node of the 60 had 16 peers, 4.1% of a core and 259 kB/s.

- The generator that missed 10,408 appends also opened connections to all 981 nodes for their metrics, and sent up to 1.7 s late.
- On 300 machines, the one lost machine led the busiest log when the load began. That log shows no pause at the onset, so its leader had probably moved.
- On 981, the command for the loss of one machine reached the generators after its onset, and the script waited five minutes for a result. It was not repeated.
  Its victim was frozen and restarted without load. In the loss of 50, one generator timed out during its set-up and three began 2 to 6 s late, so the load was 94,700/s.

## What remains

| Finding | What is known |
|---|---|
| On 981 nodes, some logs that had lost a follower and kept their majority stalled for up to 9.1 s. **That misses the limit of 5 s.** | It lasted from about 35 to 51 s after the onset, when the repair was due. It delayed under 0.1% of that group's appends, on all generators, and 3 got busy. So the stall was on the servers. The likely cause is the new controller's planning on one core, which took 10 s in [the second series](scale.md#288-machines-with-one-core). The nodes' diagnostic logs were not kept, so that is not confirmed. |
| In the first minute of load on 300 nodes, one node had 76 peers, where the docs had promised at most 20. They now allow for moves. | Balancing was moving replicas. Eight minutes later the median was 16 and the highest count 22. |
| In that minute, 33 appends got busy because their log committed too slowly. | The earlier series found such one-core machines saturated. This run was not profiled. |
| After a power loss during a rebuild on a disk of 25 MiB/s, large replicas took 11 to over 14 s to open, and `weir status` called them unreachable meanwhile. | By reading, the store scans each log's unsealed segments again. No progress is lost, but losses at shorter intervals stop the rebuild. |

## The second round

This round covers the commits from f7e5abf to 6b9cf27, again independently of their authors. The event loop's cycles and the batch period act only
under load on a real network, so no earlier fault test had reached them.

### Histories

Seven two-core machines in three zones held 2,000 logs, a fifth with five replicas, with TLS and `--memory-limit 2GiB`. A new one-off program, which shares
no code with `test/fault`, offered 40,000 appends/s of 16 bytes to 9 KiB, recorded every call, and read every log back. The machines were about 90% busy.
By their formulas both mechanisms act at that load, but no metric shows them.

Each run had these faults on one machine at a time: a kill, a freeze of 6 s, six freezes of 0.7 s, a power loss, the loss of all packets that it sends,
150 to 250 ms of delay with 5% loss, a disk at 20 operations/s, a directory restored from 30 s earlier, 12 damaged segments, a damaged WAL, and SIGTERM.
All machines were also killed together and lost power together. An operator made 22 leader transfers, drained a node, changed two replica counts and revoked tokens.

**Neither run had a violation.**

| Promise | Counted | f40c0bc, 450 s | 6b9cf27, 370 s |
|---|---|---|---|
| P1, P2: stored once, unaltered, at its offset, in real-time order; a batch is atomic; timestamps never decrease | Acknowledged by the Go client, also in its order | 16,087,280 | 13,256,195 |
| | By unary gRPC; by HTTP | 399,812; 99,693 | 227,612; 85,818 |
| | By franz-go's idempotent producer, also in its order | 1,030,584 | 858,504 |
| P1: equal replicas, repaired with no operator step | `weir verify`, and `healthy` at the end | Passed | Passed |
| P2: no stale read | Reads by Go, gRPC and HTTP; Kafka's end offsets; key lookups | 111,808; 11,528; 30,137 | 95,963; 9,935; 26,355 |
| A reader gets each record once, and none that is missing later | Records by Go, gRPC `Tail` and Kafka | 3,539,482 | 2,899,359 |
| P3: a refused append is never stored | Go; gRPC and HTTP | 46,162; 696 | 56,095; 449 |
| P3: one with an unknown outcome is stored at most once | Go; gRPC and HTTP | 167,495; 8,072 | 130,393; 5,448 |
| P3: an explicit outcome within the timeout of 2 s | The Go client's slowest | 2.03 s | 2.01 s |
| P4, and the memory limit | Peak backlog; `VmHWM`. Both only since each node's last start. | 6.4 MiB; 1.6 GiB | 5.1 MiB; 1.4 GiB |
| P5 | Longest gap of any log during a fault of one machine | 1.8 s | 2.0 s |
| A repeated idempotency key returns its offset through any interface | Repeats | 60,041 | 51,563 |
| A conditional append is stored only at its offset | Acknowledged | 13,092 | 10,632 |
| A cursor never falls below its last acknowledged value | Reads | 26,555 | 21,749 |
| A revoked token cannot append, on open streams or forwarded | Confirmed revocations | 36 | 29 |

After the last fixes, a run of 200 s on 1511050 had 7,818,672 acknowledged appends and no violation either. It lacked the faults of the network, the slow disk,
the power loss of one machine and the kill of all.

**The check can fail.** In another run, a swapped, a lost and a duplicated record were planted in what was read back. It reported those three logs and no other.

**Not checked:** retention, consumer groups, Kafka clients other than franz-go, partitions between some nodes only, and forced recoveries.

### Power loss on all machines

The same cluster had 30,000 appends/s of 1 KiB. A cell has the seconds from the start of the last process until every log had acknowledged an append
within the last 0.7 s. The target is 5 s. No log waited for an operator, and the histories of 6b9cf27 were correct.

| Load before the loss | 1 to 2 minutes | About 3 minutes | 4 to 5 minutes |
|---|---|---|---|
| 6b9cf27 | 3.2 | 3.6 | 3.5 |
| 6b9cf27, and one machine stays down. No log waited for it. | 3.6 | 3.8 | 4.5 |
| 6b9cf27, and 0.5% of the appends have an idempotency key | **9.3** | Not run | **17.8** |
| 4141e8c with those keys, on other machines | **16.4** | **16.6** | **26.9** |
| a898e9b with those keys, on the same machines just before | **5.5** | 4.6 | 4.6 |
| 2779beb with those keys | **6.0**, after 47 s | Not run | **19.7** |

**With idempotency keys the target is missed.** f4095bd took over 27 s after 6 minutes, and the mixed load above 5.8 to 8.4 s. A replica with a live key starts only when
`loadKeys` has scanned the frames whose index was in memory. That was up to 4 MiB for each of a node's 1,100 replicas, and was the largest item in a profile. Since a898e9b, a store
with keys writes its index after every 256 KiB. The history of its three losses, 7.8 million acknowledged appends, was correct. One loss still misses the target,
and the cost of up to 16 times as many index writes was not measured. Loading the keys after the replica has started was not tried.

These machines never tear a block, and no node whose diagnostic log was examined had found an invalid last write. Only simulated disks test the rule for torn writes.

### Review of the code

| Finding | Result |
|---|---|
| A connection without a token could make a node buffer a framed message of 32 MiB. Reads below 512 bytes are not charged to the receive budget. | Fixed in 5969401: `TestMessageWithoutAHandlerIsNotBuffered` |
| **Wrong answers.** `weir log recover _catalog` resumed a single node's older copy without a recorded recovery. A consumer continued past replaced records, and the cached ID of a lost log appended to a newer log. A reader of the manual suspected it; this review had read the code and missed it. | Fixed in 2aa1b8a: `TestClientsLearnThatASingleNodeWasRestoredFromAnOlderCopy`. The command now takes about 70 ms per log. |
| If every copy of `catalog` or `catalog.changes` is lost after the catalog's log was trimmed, user logs wait. One intact node is enough. | It fails closed, and is unchanged. On a single node, one file is every copy. |

Reading found no defect in the WAL's rule and writer, Kafka's retries, revocation on framed streams, forwarding over one stream, the tail's capture at commit,
cycles, the incremental controller, the comparison of states, the order of checkpoints, or fcfff9c.

### Review of the changed tests

| Test | Verdict |
|---|---|
| `client`, `server` and `server/admin` in virtual time | As strict: no assertion changed. They no longer use the kernel's TCP or a real file system, which `test/safety` and `test/fault` do. |
| The scheduling of `test/fault`, and `.ci/run` | As strict: the same scenarios, limits and steps. |
| `TestMoveEndsIfTheControllerUndoesIt`, `TestWriteArchive`, the set-up of the lost-write tests | As strict: only the set-up changed. |
| `TestDeferrableFramesWaitInProportionToTheRoundTrip`, and the removed `TestBatchIntervalFollowsTheLatency` | The dropped assertions belong to removed mechanisms. |
| The removed tests of incremental reports and record sequences | Replaced by `TestIncrementalReportsEqualCompleteOnes` and `record_producers_test.go`. |
| Kafka's gaps and eviction, `ballots_test.go`, `test/sim`, the opening of archives | They follow changed behaviour, with as many assertions or more. |
| Health, admission, WAL, votes, the rolling upgrade | Only additions, or stricter. |
| `TestSlowLeaderIsReplacedAndNamed` at 5% loss | **Was weaker:** 8686190 made its records eight times larger. aa97f05 restored them. It then fails 1 of 100 runs, and 3 of 103 on f7e5abf. |
| `TestBalancingEvensOutLoad`, `TestLogsStayWithinGroups`, `TestSixtyNodesBalanceAZipfLoad` | **Were weaker:** 9ca3180 allowed uneven counts, and moves after a load. 627bc29 restored them. |
| `TestColdStartOnDisksOfThreeMegabytesPerSecond` | Stricter below the peak, at 90% instead of 67%. **Was weaker** above it: f40c0bc took the mean of three runs. 28a9996 restored the single run, which failed 1 of 89. Counting the quiet logs' appends was rejected, because that lowers the bound by 1.7%. |
| `TestGroupCommitsAreSpacedOnlyUnderLoad` | New since f7e5abf, and weaker than its first version: the interval has no upper bound any more. |
| `TestPublishersSendTogetherOnlyWhileTheNodeIsBusy` | New since f7e5abf. Its margins were widened, and still separate the two cases. |

### Review of the last fixes

Seeds 1 to 10,000 of the whole clusters passed on ebcbe7c. A reading of 5969401, d1769f1, 0ad11fa and a898e9b found no defect.
`TestProducerSequences` had ignored the result of a gap's first attempt, and now requires a refusal. Since 4141e8c, no whole-cluster test
has batch periods on a node with four threads.

**2aa1b8a is incomplete, and this is not fixed.** Restore a single node from a copy and recover it, let clients read and create a log, and then
restore the same copy and recover it again. A consumer from between the two skips the replacing record without an error. An append to the lost
log is acknowledged, and stored in another log with the same ID. `Recovery.updateChecksum` and `applyCatalogRecovery` depend only on the restored state,
so generations and log IDs repeat. Both need a random number that is recorded in `Recovery`. It was [added later](bug-journal-1-repeated-recovery.md).
