# A topic change planned on a stale catalog

**Found by** the independent test of Kafka groups and topics.

**Symptom.** After a short network partition, a change or deletion succeeded but missed partitions.

**Cause.** The node used its local catalog after 300 ms without the leader.

**Fix.** Changes of topics and DescribeConfigs need the latest catalog, and otherwise fail with `REQUEST_TIMED_OUT`.
A deletion still takes several deltas, so it can miss partitions that are added while it runs.

**Test.** `TestStaleNodeAltersEveryPartition`, `TestStaleNodeDeletesEveryPartition`.
