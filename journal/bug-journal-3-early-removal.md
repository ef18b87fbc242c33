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
Nothing was changed.
