# The independent check of v0.4.0

## Problem

The [earlier checks](final-check.md) were one-off programs, and predate backups, eviction, loans, key files and skipped offsets. The seeded runs cover those, but
in virtual time, and their authors wrote the product. This check is by someone who wrote none of it, and stays in the repository as `test/fault/promises`.

## Method

[The manual](../docs/fault-tests.md#the-independent-check) has the command. Six processes in three zones have TLS, 512 MiB each, backlogs of 2 MiB, segments of 64 KiB, no local
history, `--lend-after 3s` and `--repair-after 20s`. Ten logs get about 800 records/s: a topic of three partitions, and logs that have five replicas, a protection, only conditional appends,
retention by size or by age, or that are deleted every 15 s and then undeleted or created again.

| Phase | What happens |
|---|---|
| Tokens | One expires and one is revoked, under appends on open connections |
| Faults | Episodes on one to three nodes: kills, SIGTERM, freezes, power loss on some or all, erased and old disks, flipped bits, slow, hung and full disks, slow apply, four kinds of partition, clock steps. Moves, transfers and changed replica counts. The store refuses, hangs, or loses requests or responses for up to 20 s |
| Two losses | A node is killed, and one of another zone as soon as every log has a spare |
| First check | All logs are read and the transcript is checked. One log is restored to a time. `weir verify` and `weir backup verify` |
| Restore | One node is killed under load, up to 7 s later all others, and the disks are erased. A new cluster restores the backup |
| Second check | After more faults, the same check of the whole transcript |

| Choice | Why |
|---|---|
| A log's contents are the union of what all clients have read | Retention and the cluster's loss remove records before a final read. Two answers that differ about one offset are a violation, whenever they were given, which also checks that no offset is used twice |
| An undeleted log has one history | An undelete promises everything, so only `NOT_FOUND` may show that it happened |
| The fault schedule and the check of order are those of `test/fault` | They exist, and are not part of the product. A defect in them is shared |
| A repeat overlaps its first attempt by a second goroutine | Timeouts of a few milliseconds did that too, but count as misses, so the cluster was never `healthy` |

## The promises

They are those of the requirements, the README and the manual. *Elsewhere* means that this transcript says nothing about them; [guarantees.md](../docs/guarantees.md) names their tests.

| Subject | Checked | Elsewhere |
|---|---|---|
| Durability (P1) | An acknowledged record is stored once, unaltered, at its offset, through every fault above. Equal replicas | Disks that really lose power, garbled sectors, failed fsyncs, a log of one replica, divergence |
| Order (P2) | Real-time order, and that of a Go client and of a Kafka producer. Atomic batches. No stale or dirty read or end offset. Timestamps never change or decrease | |
| Outcomes (P3) | A refused append is never stored, and one with an unknown outcome at most once. No false `NOT_FOUND`, `OFFSET_OUT_OF_RANGE` or refusal of a valid call | Overload, fairness and rate limits. Kafka's errors all count as unknown. The 2 s deadline |
| Bounds (P4) | Peak backlog, memory and WAL | S1 to S3 and the load at full size, 100,000 logs, entry nodes |
| Availability (P5) | Every log resumes within 5 s of a single fault | Rolling restarts without a miss, regions, the time of a restart |
| Idempotency keys | A repeat of any age returns its offset through any interface, and another payload is refused, also after retention, an undelete and the restore | Ages beyond 10 minutes, so the window's end. Late requests |
| Conditions | An append lands at its expected offset, or gets the log's end | |
| Reads | Pages and tails omit and repeat nothing. Seeks by the leader's and by Kafka's time. Lookups are complete and newest first. All of it also for evicted records | Size limits |
| Cursors, groups | A cursor has its last value through all four interfaces. A member continues at a committed offset, not before an acknowledged one, and skips nothing | Deleted cursors, metadata, static members, clients other than franz-go |
| Kafka | Five codecs, producers' timestamps, the same offsets as elsewhere | Null values, `LogAppendTime`, DeleteRecords, administration |
| Retention | Nothing goes before its age or size | That it goes in time; raised limits |
| Offsets | None is used twice, across recreations and the restore. That of a lost record is refused | Forced recoveries and deletions, archives |
| Deletion | A deleted log serves nothing. An undeleted one has all records, keys and its cursor | |
| Protection | Deletion, a lower retention and one replica are refused through gRPC, HTTP and Kafka | |
| Spares | Every log has one within 30 s, and goes on through a second loss | Large logs, the default `--lend-after`, lost zones, balance, decommissioning |
| Backup | A failing store costs no record. A lost cluster loses at most 10 s, and nothing below `uploaded_offset`. Cursors, groups and tokens continue. A restore to a time | Saturated nodes, the 7 days, collection, key rotation, damaged objects |
| Security | An expired or revoked token appends nothing, also after the restore | Rights, certificates, the audit log, cut-off nodes |
| The rest | | Upgrades and formats, the command line, status and metrics, limits, installation |

## The final runs

Four runs checked the final product, b50569a9, on one machine with three cores each and a CPU steal of at most 0.02%. **None had a violation or missed a promised time.**

| Seed | Flags beside `-full` | Slowest resumption, of 5 s | Spare, of 30 s | Lost with the cluster, of 10 s | Peak memory, of 512 MiB |
|---|---|---|---|---|---|
| 101 | | 0.14 s | 5.1 s | 7.1 s | 394 MiB |
| 102 | `-duration 200s -load 3` | 0.08 s | 3.5 s | 4.7 s | 393 MiB |
| 103 | `-duration 200s -load 3 -keep-history` | 0.30 s | 5.6 s | 4.9 s | 432 MiB |
| 104 | `-duration 200s -load 2` | 0.29 s | 4.0 s | 3.6 s | 402 MiB |

Together they had 110 random faults of nodes, 37 outages of the store, 62 undeletes, 74 recreations, and 1,150 refused attempts on the protected log. No old disk was put back in these four.
Only 25 faults were single and so count for the resumption, and a single fault need not hit a leader. Earlier runs had up to 1.3 s.

| Checked | Go client | gRPC | HTTP | Kafka |
|---|---|---|---|---|
| Acknowledged records, with those of repeats | 1,246,781 | 520,132 | 519,617 | 606,964 |
| Refused appends | 63,942 | 47,121 | 47,114 | |
| Appends with an unknown outcome | 22,451 | 8,751 | 8,590 | 13,011 |
| Repeated keys | 55,500 | 67,205 | 62,700 | |
| Keys with another payload | 9,958 | 9,814 | 9,690 | |
| Of both: over 150 s old; from before the restore | 14,404; 9,442 | 14,218; 9,404 | 13,950; 9,399 | |
| Conditions | 58,238 | 55,662 | 55,875 | |
| Received records | 3,592,051 | 2,225,634 | 1,208,672 | 1,954,585 |
| Seeks by time | 10,426 | 9,703 | 9,819 | 8,886 |
| Lookups | 9,790 | 9,622 | 9,547 | |
| Calls on a deleted log | 9,248 | 1,497 | 1,539 | 3,358 |
| Refused offsets of lost records | 5,690 | 5,680 | 5,705 | |
| Partitions that a group member took over | | | | 1,309 |

Before them, about 12 full and 50 small runs on earlier commits gave the finds below. The small run with the seed that CI uses passed 26 of 26 times once the first find was fixed.

## Can it fail?

Both defects of the running system were planted in b50569a9.

| Planted defect | Report |
|---|---|
| The objects of an evicted range are deleted | The log is unreadable from offset 0, and `weir verify` fails |
| The nodes are built to ignore the keys in key files | 2,990 forgotten keys, and 8,122 duplicated records |
| 18 wrong calls, each added to the transcript of every run | Each gets its kind of violation |

Package `history` has its own tests for lost, duplicated, reordered and stale results.

## Finds

| Find | Effect | Result |
|---|---|---|
| A restored log with retention never got its own copy, because the seal frame at its first offset was in no segment object | No loss. Its retention stopped, and `weir backup verify` failed for good | Fixed in ca46c008 |
| After a leader's clock was 7.7 hours ahead for 2 s, a restore to a time kept 1,138 records, of which 491 had timestamps up to that time. It starts from the last checkpoint that was *captured* by then, whatever its timestamps. By reading, a clock that is behind makes later checkpoints qualify too | A wrong answer by the manual, and no loss | Open as `to-time-clock`. Timestamps stay in the future for hours after such a step, so a test of them would silently omit records from before the requested time. After a step, the check requires only that no record is missing |
| An undeleted log skipped 989 offsets after a deletion beside an isolated replica, and 10^14 in another run | None, but the manual promised the old end | The manual is corrected. The checker allows such a gap only at a deletion, and if no known record lies in it |
| In a recreated log that is still empty, a read at the `first_offset` of the `NOT_FOUND` gets `OFFSET_OUT_OF_RANGE` | An explicit error. The manual says to start again from 0, which works | Unchanged. The checker's reader follows the manual |
| A node that started from an old copy beside two cut-off nodes archived two logs that had moved away, and the cluster stayed `degraded` | None. That is [intended](bug-backups-2-moved-log.md), although the status says that those records "are in no log" | The check deletes archives of that cause, as an operator would, and still requires every record |
| Kafka returns a committed offset at the start of a gap as its end | None | A mistake of the checker |
