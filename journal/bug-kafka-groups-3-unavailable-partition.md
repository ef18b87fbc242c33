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
| Withholding, below | 140, 170 | 140, 170 | 140, 170 | 140, 170 |

KafkaJS throws at any error of a partition, already in Metadata, and so never reached the coordinator.

| Rejected by reasoning | Why |
|---|---|
| "No offset" | The consumer would skip to the end once the partition returns. |
| The cursor of a surviving replica | It may precede an acknowledged commit or reset, and no replica may survive. |
| A copy of each offset in the group log | `weir cursor set` and forced recoveries would leave it wrong, and every commit would need a second append. |

**A fix that was undone: withholding (825a358).** When a member's OffsetFetch times out on one of its partitions, the coordinator stores that partition as withheld, rebalances, and removes it from the
leader's assignments. Heartbeats make it read that offset again, and it rebalances once it can. No offset is guessed or copied, and a withheld partition has no
reader. A request from another client ID or host withholds nothing, so that a monitor causes no rebalance.

The first version kept the group's error. librdkafka abandons all partitions of a request that fails after its assignment has changed: kcat exited, and
a cooperative member never read four healthy partitions. A member now gets `UNSTABLE_OFFSET_COMMIT` for the one partition. With the usual offset of -1 beside that
error, librdkafka applied `auto.offset.reset` after a change of assignment, and skipped 18 of 60 records. With -1000, its own value for "stored offset", it asks again.

**Its cost.** Two rebalances for each outage that a starting member meets. Reading begins after about 5 s. The restart of a static member can now
cause them too. By reasoning, a running member that commits to an unavailable partition before it rejoins can delay a rebalance up to its timeout.

It could not help a consumer that assigns its own partitions, which has no assignment to edit, or a custom assignor, which may repeat its partitions in opaque data.

**Why it was undone.** The independent test of the fix found three faults, each worse than the bug. Their scripts pass before the fix and after its removal,
but the last fault also has [an older trigger](bug-assignments-5-abandoned-partitions.md).

| Find | Symptom | Cause |
|---|---|---|
| assignments-1 | A running librdkafka member with `auto.offset.reset=latest` skipped 381 acknowledged records. | It had a position but no commit in an idle partition. Withholding discarded that position, and the partition came back at its end. Its own `committed()` was enough, and so was a monitor with the same host and default client ID. The restart of a static member made another skip 126. |
| assignments-2 | Java members with auto-commit read no healthy partition for 47 s of a 60 s outage, instead of 1 s. | Their commit before the join includes the unavailable partition, so the rebalance did not finish. |
| assignments-5 | A cooperative librdkafka member never read its seven healthy partitions, even after the outage, and kcat exited. | The coordinator changed after the rebalance, and the repeated OffsetFetch got `NOT_COORDINATOR` after a change of assignment. |

The wrong guesses were that only a starting member sends OffsetFetch, and that a rebalance costs only time. The request does not name its member, and a revoked
partition loses any position that was not committed.

**Rejected by reasoning: withholding only from a group that was empty.** No member has a position then. The release still needs a rebalance, however, at which
running members lose their uncommitted positions, as in assignments-1.

**Running KafkaJS groups** stop too, because KafkaJS throws at a Metadata response with any partition that has no leader. It crashed and restarted with the same error on Apache
Kafka 4.1.0. In one outage of 50 s each, healthy records were delayed by up to 86 s on weir and 34 s on Kafka, and none was skipped. The difference was not examined.

**What remains.** The whole bug. A complete fix makes the group log the only store of offsets, which ends their equivalence to cursors.

**Test.** `TestUnavailablePartitionHidesNoOtherOffset`, an expected failure.
