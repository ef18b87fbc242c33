# Producers' timestamps and commits' metadata

## Problem

weir replaced each Kafka timestamp by its own, and dropped each commit's metadata. Both were documented, but their effects were not, and no
client reported an error. Flink and Kafka Streams put 600 backfilled events into one window instead of ten. Streams keeps its last emitted window
in the metadata, so it emitted final results again after a restart. Carrying the time in the record worked only until the first repartition.

## Where the timestamp is

| Option | Verdict |
|---|---|
| In the frame's timestamp | Not built. Retention, the idempotency window and native reads by time need a time that never decreases, and a batch has many. |
| In a reserved header | Not built. It collides with stored headers, and costs its name in every record. |
| In each record, announced by a flag of the batch | Not built. The flag would have to travel through the payload, the entry cache, the frame, the archive and each reader. |
| In each record, behind a form of the header count that no encoder emits | Chosen. A record without one is unchanged, so native appends pay nothing. |

The unit is Kafka's millisecond. Nanoseconds end in 2262, and a producer that sends microseconds by mistake must still get its value back.

**The first encoding was too large.** It stored each timestamp whole, in 8 bytes (7c911caa). Kafka stores differences, so a batch of small records that
fitted `--max-append-bytes` on the wire could exceed it once converted, and franz-go does not split a refused batch. Every timestamp after a batch's
first is now a difference, in 3 bytes or more (`TestFullBatchOfSmallRecordsFitsWithItsTimestamps`).

**A retry's hash leaves the timestamps out,** because KafkaJS renews them in each attempt. It equals the former hash for a batch without any, so a
retry is also recognized across the upgrade or a change of `message.timestamp.type`.

`LogAppendTime` stores no producer's timestamp. Each record therefore keeps the type with which it was written, as in Kafka, and a fetch needs no setting.

Parsing, converting and hashing a batch of 50 records took these times per record, in three runs each on one core of a busy machine:

| Value | `LogAppendTime` | `CreateTime` | Added bytes |
|---|---|---|---|
| 100 B | 77, 81, 139 ns | 130, 146, 163 ns | 3.1 |
| 1 KiB | 130, 174, 184 ns | 177, 178, 186 ns | 3.1 |

## Timestamps in the far future

An idempotent batch more than an hour ahead was refused, although the topic claimed to ignore its timestamp. The refusal protected the
[bound of the evicted producers](kafka-duplicates.md): one such timestamp in it makes every older producer's new records look like retries.

| Option | Verdict |
|---|---|
| Keep refusing it under `CreateTime`, as Kafka 4 does by default | Rejected. weir has no setting to widen that limit. |
| Limit the timestamp in the bound to an hour after the append | Rejected on paper. The limit moves with the clock, so a later retry exceeds it and is stored again. |
| A second bound, with a range of IDs, for the producers that were over an hour ahead | Chosen. It takes four integers of state per log. |

A log that is salvaged without a checkpoint no longer has any bound on those timestamps. It refuses the earlier producers until they restart, instead of for an hour.

## Metadata

It is stored in the cursor, in the entry that sets the offset, so the two cannot differ after any fault. Keeping it in the group's log would have needed two
commits. An update without metadata clears it, since it described the former offset. A partition can have 1 MiB of it, so OffsetFetch now asks for one
cursor by name instead of receiving all. The first test with 4,096 bytes failed only at a coordinator that did not lead the partition: forwarded calls met the
limit of 1 KiB for names.

## Results

`test/acceptance/kafka/StreamsWindows.java` sends 600 events of the previous day, one per second of event time, in one burst. Streams 4.1.0 counts them in windows of
a minute, emits on close, restarts cleanly after the ninth, and then gets an event that closes the tenth. It needs `topic.cleanup.policy=delete`, because weir has no compaction.
Flink 2.2.0 read the same input through a bounded `KafkaSource` with monotonous watermarks into tumbling windows, once from the start and once from
second 450 by `OffsetsInitializer.timestamp`. Each cell is one run, on three weir nodes or one broker.

| Broker | Streams | Flink | Flink from second 450 |
|---|---|---|---|
| Apache Kafka 4.1.0 | Ten windows of 60 | Ten windows of 60 | 30, 60, 60 |
| weir ffa0747 | Fails: its changelog needs `CreateTime` | One window of 600 | One window of 600 |
| With timestamps alone (06bd5807) | Ten windows of 60, nine of them twice | Ten windows of 60 | 30, 60, 60 |
| With metadata too | Ten windows of 60, each once | Ten windows of 60 | 30, 60, 60 |

The Streams case takes 10 s, and is `TestKafkaStreamsEmitsEachBackfilledWindowOnce`. At e094f5b5, with compressed batches, Streams and Flink gave the results of the last row again.

## Independent test

The [model of the offsets](offset-reuse.md#independent-test) also checked each record's timestamp, and 27 searches by time after each step. It found no wrong answer. On real nodes:

- Batches within 20 bytes of 1 MiB, of 71,605 to 117,417 empty or one-byte records, were stored with three spacings of timestamps.
- A retry got its original offset across the rolling upgrade from ffa0747, and after a change to `LogAppendTime`.
- The lowest and highest 64-bit timestamps came back unchanged. Go's zero time, -62135596800000, looked absent in the Go client and `weir read`, so a record now has `HasProducerTimestamp`.
- 150 Produce requests behind long polls [cost 113 connections](kafka-listener.md), which is fixed.

## The memory of metadata in OffsetFetch

The admission of OffsetFetch counted 512 bytes per partition, although each can return 4 KiB. The size is known only after the read.

| Option | Verdict |
|---|---|
| Count 4 KiB for every partition | Rejected on paper. Groups without metadata would get a ninth of the room, and queue behind requests that wait for a failed leader. |
| Fail a request once the budget of responses is full | Rejected on paper. Concurrent requests can all fail, and one above the budget always does. |
| Keep 64 KiB and 128 bytes per partition; beyond that only measure, wait for room, and read again | Chosen. Only requests with much metadata pay the second read. |

100 concurrent requests asked for 2,000 partitions with 4 KiB each, on nodes of 512 MiB. Each figure is one run.

| | Before | After |
|---|---|---|
| Live heap, one node, all topics | 114 MB | 92 MB |
| Live heap, one node, named partitions | 107 MB | 90 MB |
| Live heap, three nodes, all topics, until the coordinator moved | 171 MB | 73 MB |
| Closed connections, one node, named partitions | 17 and 26 | 46 to 56 |

The peak of resident memory stayed at 364 to 402 MiB. A waiting request keeps its share of the decoded requests, whose limit closes the further connections.
Without metadata it closed 0 to 44.
