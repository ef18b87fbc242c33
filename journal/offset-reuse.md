# An offset is never used twice

## Problem

A recreated log started at offset 0, and a forced recovery continued at its survivor's end. One number then named two records, and a consumer
that held the old one skipped the new one. The Go client guessed from which log each offset came, in 530 lines that six bugs had extended
([clients-5](bug-clients-5-recreated-log.md) to [callers-6](bug-callers-6-false-not-found.md)). The guesses covered no other process and no other interface.

## Options

**A. Positions name their log.** Commit 36c8f097 added `LogPosition`, `ReadAt` and `SetCursorAt`; bb8d1561 removed them.

**B. A name continues after the offsets that it has used.** The catalog remembers deleted names, and the log's first entry carries a minimum offset.

| Case | v0.3.0 | A | B |
|---|---|---|---|
| callers-5, with the test's own calls | Skips | Skips | Refused |
| callers-6, with the documented consumer | False refusal | False refusal | Accepted |
| Both, after the caller is rewritten | | Right | Nothing to rewrite |
| broker-4 | Skips | Cannot apply: Fetch before version 13 has no field for an ID | Reads from the first record |
| kafka-log-8 | Skips | Cannot apply | `POLICY_VIOLATION` |
| Offsets in a database, a shell variable or a URL | Skips | Skips unless the ID is stored too | Refused |

B was chosen. A protects only the callers that are changed, and the guesses would have had to stay for the others.

Real Kafka consumers read a topic of 100 records, which was then recreated and got 300. The table has the new records that each received, as
"running, paused during the recreation", from one run each. Only franz-go reported an error.

| Client | v0.3.0 | B |
|---|---|---|
| Java | 0, 200 | 300, 300 |
| librdkafka, kafka-python, Sarama | 200, 200 | 300, 300 |
| Java and librdkafka with `auto.offset.reset=latest` | 300, 200 | 300, 300 |
| KafkaJS | 300, 300 | 300, 300 |
| franz-go | `UNKNOWN_TOPIC_ID` | `UNKNOWN_TOPIC_ID` |

## Decisions within B

- **The deleted log's end comes from its stopped replicas.** Each reports its next offset, and the bytes of its undecided entries as a bound of their records.
  Every committed entry is on one replica of any majority, so the maximum covers appends that race with the deletion. A replica that may have lost
  entries reports nothing. The reports are only in memory: after a crash the end is unknown, which is safe.
- **An unknown end skips 10^14 offsets**, three years at a million records per second. A fixed range for each log was rejected: it would need no reports, but
  a script that recreates one name every minute would exhaust 2^63 in two months. A base from the clock was rejected because no answer may depend on one.
- **A skip has a random part**, because two recoveries of one copy do not know each other.
- **The gap is at least one offset.** A consumer that has read everything holds the end itself, and must be told too.
- **The jump happens at the next append, not at the entry.** The log's end is then always the end of a record. Kafka's consumers reach the high watermark,
  the store's end equals the sequencer's, and `ExpectedOffset` works with the offset that a recovery reports, or with 0 on a new log.
- **Offset 0 stays the start of every log**, since its holder has read nothing.
- **Kafka serves a deleted topic's offset from the first record.** `OFFSET_OUT_OF_RANGE` was rejected without a run. With the default `auto.offset.reset`, clients
  answer it by jumping to the end, which skips more than before. A lost record's offset gets `POLICY_VIOLATION` instead, because its reader has processed records that no longer exist.
- **Bounded memory, no reuse, and offset 0 for every new name cannot all hold.** The third gives way: names beyond the last 16,384 go into a Bloom filter,
  whose false positives start higher than necessary. A log that never had a record takes no entry.
- **After a recovery of the catalog, every new log starts high.** The lost history may have created any name.
- **Below cluster version 4** no log can skip. An upgraded node leaves the name in a tombstone without an ID, which v0.3.0 keeps and ignores, and refuses to create it again until the
  upgrade ends. Treating every name of an upgraded cluster as used was rejected: no new log there would start at 0.

## Wrong guesses

The first version sent no recovery generation with a plain offset. `TestFormerMajorityRefusesAClientThatHasSeenTheRecovery` failed: the generation also keeps
a client from reading a dropped replica. The client therefore keeps one generation per log. The node ignores it for an offset that only a later history can have,
so it causes no false refusal outside the range that a recovery cannot skip.

`TestLogIDOfFormerClusterNamesNoLog` failed too: another cluster at the same address knows nothing of the used offsets. The client refuses the first plain offset after
such a change, from the same per-log record.

Two mutations of the deletion's bound survived the first tests. Under load the leader always reported the highest end, and a restarted replica's pending bytes
exceeded the few lost records. The tests now cut off the leader right after a commit, and lose 5,000 records.

The seeded runs detect a recreated log that uses offsets again, at seed 9. The same mutation of a recovery went unnoticed for five minutes of seeds, probably because
their consumer is a Go client, whose generation covers that case. They now also require that no offset is acknowledged twice, which detects it.

A store without its WAL had lost its gaps, and an archive counted 10^14 records. Both now find the gaps in the frames.

## Independent test

It ran on real nodes. A model chose appends over HTTP and Kafka, forced recoveries that lost records, plain and forced deletions, kills of all nodes, retention and
changes of the timestamp type, with segments of 64 KiB. After each step it compared reads, fetches, searches by time, key lookups, lags and repeated keys with its own records, and
sent the offsets of lost and deleted records. It ran on five nodes, on one that was restored from copies, and after a rolling upgrade from ffa0747.

| Found | Cause | Fix |
|---|---|---|
| A cursor's lag was 3.6 × 10^14 | A trim dropped the gaps below the first offset, although cursors can be older | Gaps stay. A log has one for each recovery at most, and one for its creation. |
| A Sarama group read 0 of a recreated topic's 100 records, without an error | Its offset 0 was below the earliest offset, so it reset to the end | OffsetFetch returns the end of the gap. Reporting the gap's start as the earliest offset would inflate every count of records. |
| Java's `commitSync` timed out for as long as one partition of a recreated topic was empty | Fetch accepted the former offset and OffsetCommit refused it. v0.3.0 made the consumer reset it. | Both treat it as 0 |
| `weir append --expected-offset` failed after its first batch | It counted from the expected offset | It continues from the result |
| The first offset was a gap's start or its end, by the order of a trim and an append | Only the append passed the gap | The trim does too |

These held:

- No offset was used twice in 32,566 appends that raced with deletions under kills, freezes and slow fsyncs. Every one of those deletions found its log's end.
- 20,000 deleted names and a crash: the 2,000 oldest and the 2,000 newest all continued above their offsets, and no new name started above 0.
- With the skip raised to 10^16, Java, librdkafka, franz-go, kafka-python, Sarama and KafkaJS read every record across two gaps. A running franz-go reported `UNKNOWN_TOPIC_ID`.
- `weir bench --verify`, `weir verify`, archives and the curl example, on recreated or recovered logs.

The gap alone now refuses the offsets in the older tests of recovery generations. `TestOffsetThatAnUncommittedRecordOfTheSurvivorSharesIsRefused` has a case without one,
and fails if the client sends no generation.

## The seeded checker and former-offsets

Seed 1000049 failed in about one run of four: a restore at cluster version 3 used offsets again, and the consumer with a plain offset skipped records. That is
former-offsets, which a node of v0.3.0 makes unavoidable, and which the check of unique offsets already left out. The client's generation usually hides it, but not
once another reader of the same client has seen the recovery. The check of continuations now leaves out exactly that case: a recovery below version 4 lies between the
two records, and the skipped one has an offset that the consumer had already passed.

## Real clients across each change

Java, librdkafka, franz-go, Sarama, KafkaJS and kafka-python each ran as an assigned consumer (except KafkaJS), as a running member, and as a member that was restarted after the change.
Each had 30 s for 300 new records of partition 0. Only the members that restarted after a recreation, and franz-go by its default, reset to the earliest offset. The table has the last run of each change.

| Change | Did not get every record |
|---|---|
| Recreation with 1 or 3 partitions; undelete | The running franz-go, with `UNKNOWN_TOPIC_ID` |
| Extension; DeleteRecords | None |
| Forced recovery | KafkaJS, with `POLICY_VIOLATION` |
| Restore of the cluster | Both of those |

Earlier runs had silent failures of three kinds. A running KafkaJS member skipped a recreated topic, [as with Kafka](bug-connectors-7-deleted-group-offsets.md). Restarted members of KafkaJS and kafka-python read nothing
with their default sessions, probably because their predecessors had not left; the later runs had sessions of 6 s. kafka-python 3.0.13 sometimes assigns before it has metadata, and then stays without
partitions: 1 of 36 starts with weir, and 7 of 36 with Apache Kafka 4.1.0 without its initial rebalance delay.

## Moving uncommitted records above the gap

That would close uncommitted-offsets, because no record would keep an ambiguous offset. It was tried in the sequencer only, by executing a survivor's three uncommitted entries after the new history's first:

| Entry | In place | Moved |
|---|---|---|
| An append | Offset 1 | Offset 10^14 |
| An append that expects offset 2 | Stored | Refused, although it may have been acknowledged |
| A cursor at 2 | Set | Invalid |

So a move must also translate the offsets in conditions, cursors and trims, and replace the survivor's only copy of those entries in one step that a crash cannot tear. A survivor that has
restarted knows of no commit since its last checkpoint, so the usual recovery would move records that were acknowledged and read, and consumers would get them twice. The rest was not built.

## What remains

- A survivor's uncommitted records may have been acknowledged at their offsets, so they must keep them, although the lost majority may have used the same ones.
- Nothing records a deletion by v0.3.0.
- Kafka's tools compute lag by subtraction, and show about 10^14 for a group with unread records before a recovery.
- Sarama asks for its group's offset and then for the earliest. It reset if a recreated topic got its first record between the two, which is [fixed](bug-sarama-recreation-first-offset.md).
