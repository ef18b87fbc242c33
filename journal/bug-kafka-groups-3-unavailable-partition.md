# An unavailable partition stops a starting consumer (open)

**Found by** the independent test of Kafka groups and topics.

**Symptom.** Three of ten partitions had lost their majority. A consumer that started read none of the other seven until the nodes returned.

**Cause.** An offset is a cursor in its partition's log, and OffsetFetch fails as a whole if it cannot read one. Kafka stores offsets apart from the partitions.

**Failed attempts.** The sources of Java 4.1, librdkafka, franz-go 1.22 and KafkaJS 2.2 know two kinds of error for one partition. Both were built and run.
The cells have the records read of 140 during the outage, and of 170 after it.

| Answer | Java | librdkafka | kcat | franz-go |
|---|---|---|---|---|
| An error of the group, as before | 0, 170 | 0, 170 | 0, 170 | 0, 170 |
| `UNSTABLE_OFFSET_COMMIT`: each repeats the whole request | 0, 170 | 0, 170 | 0, 170 | 0, 170 |
| `LEADER_NOT_AVAILABLE`: each fails, or drops the partition | 0, 170 | 140, 140 | Exits | 140, 140 |
| The fix | 140, 170 | 140, 170 | 140, 170 | 140, 170 |

KafkaJS throws at any error of a partition, already in Metadata, and so never reached the coordinator.

| Rejected by reasoning | Why |
|---|---|
| "No offset" | The consumer would skip to the end once the partition returns. |
| The cursor of a surviving replica | It may precede an acknowledged commit or reset, and no replica may survive. |
| A copy of each offset in the group log | `weir cursor set` and forced recoveries would leave it wrong, and every commit would need a second append. |

**Fix.** When a member's OffsetFetch times out on one of its partitions, the coordinator stores that partition as withheld, rebalances, and removes it from the
leader's assignments. Heartbeats make it read that offset again, and it rebalances once it can. No offset is guessed or copied, and a withheld partition has no
reader. A request from another client ID or host withholds nothing, so that a monitor causes no rebalance.

The first version kept the group's error. librdkafka abandons all partitions of a request that fails after its assignment has changed: kcat exited, and
a cooperative member never read four healthy partitions. A member now gets `UNSTABLE_OFFSET_COMMIT` for the one partition. With the usual offset of -1 beside that
error, librdkafka applied `auto.offset.reset` after a change of assignment, and skipped 18 of 60 records. With -1000, its own value for "stored offset", it asks again.

**Cost.** Two rebalances for each outage that a starting member meets. Reading begins after about 5 s. The restart of a static member can now
cause them too. By reasoning, a running member that commits to an unavailable partition before it rejoins can delay a rebalance up to its timeout.

**What remains.** A consumer that assigns its own partitions has no assignment to edit. That of a custom assignor may repeat its partitions in opaque data.
A complete fix makes the group log the only store of offsets, which ends their equivalence to cursors.

**Tests.** `TestGroupReadsAroundAnUnavailablePartitionAndThenFromItsOffset` and `internal/server/kafka/group/withholding_test.go`.
`TestUnavailablePartitionHidesNoOtherOffset` is an expected failure.
