# Kafka's names, topic configurations, DeleteRecords and refusals

## Problem

Software that works with Kafka failed on `_schemas`, on groups such as `team/app`, on Kafka's own default `compression.type=producer`, and on
DeleteRecords, without which Kafka Streams' repartition topics grow forever. librdkafka waited indefinitely for transactions and for the group
protocol of KIP-848, and no node logged a refusal. The options below were weighed, and only the chosen ones built.

## Names

| Option | Verdict |
|---|---|
| Escape a Kafka name into a valid log name | Rejected: 249 bytes do not fit into 200, and tokens' prefixes and `weir read` would need the escaped form. |
| Widen the rules for logs and cursors from cluster version 4 on | Chosen. v0.3.0 takes every name with `_` for an internal log, so the gate is needed. |

The prefix `_` of a token would have covered `_catalog`, so only a grant on the whole cluster covers an internal log. A cursor's name must be printable, because terminals and pages show it.

A topic `T-1` beside the partition `T-1` of `T` is the log `T-1-0`, which the catalog could always represent. The reverse, a topic `T` of several partitions beside a log `T-0`, stays
refused. It would need a second naming scheme for partitions.

## Configurations

A value is accepted if weir keeps its promise. Accepting `cleanup.policy=compact` without compacting would start Connect and Streams, and then fill the disks.
For the same reason `max.message.bytes` above `--max-append-bytes` is refused, although that fails a test in each of two clients' suites. `min.insync.replicas=2` with one replica is the exception: v0.3.0
accepted it, and it reads back as 1.

The values without a field of their own are one string in the settings of partition 0. In every partition, they could add over 10 MB to a change of 10,000.

**Wrong guess:** that one more string was free. `catalog.Log` had exactly 256 bytes, so the next size class took an entry to 435 bytes, with a budget of 416. The string and the leader's zone are now handles of 8 bytes.

## DeleteRecords

| Option | Verdict |
|---|---|
| A lowest offset in the catalog, which the leader enforces like a retention | Rejected: Streams would change the catalog for each partition twice a minute, and the answer must have the new first offset. |
| Propose the existing trim entry at once | Rejected with a backup: it could remove records that no segment object has, and with them the restore of an earlier time. |
| Request a segment object, wait for it, then propose the trim | Chosen. It costs an upload for each call, and took 2.6 s in a cluster that had just started. |

The catalog changes once for each log, to set `IsTrimmed`. Without that, the collector never lists the objects of a log that has had no retention.
A trim stops at the oldest recent idempotency key, so such a request is refused whole. Filing the keys first would avoid that, and was not built.

## Fatal errors

librdkafka's source decided both cases.

- It retries FindCoordinator for a transaction after every error but two failures of authorization. Java shows the node's message only for other codes, so librdkafka is told
  apart by its software name and its version 2 of the request.
- It looks for another coordinator if a broker does not list ConsumerGroupHeartbeat, and stops at `UNSUPPORTED_VERSION`. So the request is listed, and always gets that code.
  franz-go's suite takes the listing for support, and runs one more test, which fails.

Sarama 1.63 repeats its search for a transaction coordinator for 5 s, and franz-go fails at once. Those two were run by hand. `TestKafkaClientsStopAtAbsentFeatures` has Java, librdkafka and KafkaJS.

## Independent test

Four processes with a backup took one idempotent producer for each of four partitions, uncompressed and in three codecs. Beside DeleteRecords at random offsets ran Fetches with seeks, reads by time
and key lookups. The faults were `kill -9` of one node or all, SIGSTOP, power losses, loans and erased directories. Each value follows from its offset, and each first offset had to lie between the
highest confirmed and the highest requested trim. A planted wrong value was reported.

| Run | Acknowledged | Confirmed DeleteRecords | Fetched | Faults | Wrong |
|---|---|---|---|---|---|
| 120 s, then a restore of each partition and an undelete | 325,494 | 283 | none, by a defect of the checker | 31 | 0 |
| 150 s, likewise | 398,069 | 398 | 5,521,723 | 31 | 0 |
| A rolling upgrade from ffa0747, then 30 s of faults | 208,207 | 135, none before its end | 1,886,059 | 5 | 0 |

100 idempotency keys whose records were trimmed still gave their offsets after a crash of all nodes, a restore and an undelete. 300 consumers that sought at random, and so abandoned
read-aheads, got 465,101 right records, and the nodes peaked at 208 of 256 MiB. Topics `T`, `T-0` and `T-1` kept their records apart. The seeded runs now have the action `trim-log`.

| Found | Fix |
|---|---|
| A client that changed one value with AlterConfigs sent back the others as described. That lowered the longer retention of another partition and removed its protection, because DescribeConfigs shows only partition 0. | Such a value is omitted from the update. A refusal would have stopped tools that have no other request. IncrementalAlterConfigs still sets all partitions. |
| `weir log undelete` refused `_schemas`, and every other name that only Kafka's rules allow. | It has the rules of a creation. |

Left: `validate_only` does not test a protection, and a cursor's lag includes the records that were removed after it, as in Kafka.
