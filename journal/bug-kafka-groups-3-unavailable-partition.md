# An unavailable partition stops a starting consumer (open)

**Found by** the independent test of Kafka groups and topics.

**Symptom.** Three of ten partitions had lost their majority. A consumer that started read none of the other seven until the nodes returned.

**Cause.** An offset is a cursor in its partition's log, and OffsetFetch fails as a whole if it cannot read one. Kafka stores offsets apart from the partitions.

**No fix was built.** Each of these was rejected by reasoning.

| Option | Why not |
|---|---|
| An error for the one partition | Java repeats the whole request, or fails. |
| "No offset" | The consumer would skip to the end once the partition returns. |
| The cursor of a surviving replica | It may precede an acknowledged commit or reset, and no replica may survive. |
| A copy of each offset in the group log | `weir cursor set` and forced recoveries would leave it wrong, and every commit would need a second append. |

A complete fix makes the group log the only store of offsets, which ends their equivalence to cursors.

**Test.** `TestUnavailablePartitionHidesNoOtherOffset`, an expected failure.
