# assignments-5: a cooperative librdkafka member never reads its partitions

- **Found by** the independent test of Kafka assignments: a member reported `NOT_COORDINATOR`, kept its partitions, and read none of them.
- **Cause:** librdkafka does not repeat an OffsetFetch that fails after its assignment has changed. `rd_kafka_assignment_apply_offsets` then drops each partition,
  unless its error is `UNSTABLE_OFFSET_COMMIT`.
- **A wrong guess:** that a response needs either that error or `NOT_COORDINATOR`, which sends the client to the new coordinator. It can have both.
- **Fix:** the group keeps its retriable error. If the request asks for stable offsets, each partition gets `UNSTABLE_OFFSET_COMMIT` and the offset -1000, with which
  librdkafka asks again. With -1 it [would skip records](bug-kafka-groups-3-unavailable-partition.md). Java and franz-go act on the group's error first.
- **Reproduction:** freeze a partition's only node, and call `incremental_assign` for that partition and then for another. librdkafka 2.17 read 6 of 12 records
  before the fix, and reads all from the committed offsets now.
- **Limits, from librdkafka's source:** it still reports the error. It still drops the partitions if the connection breaks instead, as with any broker.
  `isolation.level=read_uncommitted` needed [a later fix](bug-subscribers-3-read-uncommitted.md).
- **Test:** `TestFailedOffsetFetchMarksEachPartitionForRetry`.
