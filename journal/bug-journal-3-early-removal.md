# journal-3: records were missing under a retention of 120 s (not reproduced)

**Found by** the review of the journal. In [one Kafka run](kafka-deadlines.md) under faults, the reader did not find 89,615 acknowledged records.
The run and its reading took longer than the retention, which is the inferred cause.

The independent test of the Kafka listener wrote a check. It compares each partition's first offset, at every node, with the append times of the records
before it. Meanwhile nodes are frozen, killed, cut off and given slow fsyncs.

| Retention | Records | Youngest removed record |
|---|---|---|
| 12 s | 366,540 | 12.006 s |
| 120 s | 791,905 | 120.367 s |

Both runs had three nodes and 12 partitions. The original load, 40,000 records a second over 2,000 partitions on six machines, was not repeated.

## A second attempt, with 2,000 partitions

Six nodes ran on one machine, with the original retention, clients and faults: Java and librdkafka, and a freeze, kill or slow disk for 5 s in every 12. The load was lower and even,
with records of about 100 bytes. Every node was asked for all first offsets each second, and a consumer read the topic at the end.

| Records a second | Faults | Acknowledged | Not found by the reader | Youngest of those, since its acknowledgement | Youngest record seen removed |
|---|---|---|---|---|---|
| 3,000 | 19 | 721,542 | 349,883 | 121.0 s | 119.3 s after its acknowledgement |
| 6,000 | 22 | 1,624,773 | 863,918 | 120.9 s | 118.2 s after its acknowledgement, 120.005 s after its timestamp |

A fault delays an acknowledgement, and retention counts from the timestamp, which only the second run recorded. No removed record's timestamp preceded its scheduled send time.
So correct retention alone produces the original symptom, and no early removal was seen. Nothing was changed, and there is no case for an expected failure.

In the second run with 2,000 partitions, one of the six nodes ended about 14 s after its start, without a message. Its exit status was not recorded, and the cause is unknown.
