# subscribers-3: a librdkafka member with `read_uncommitted` abandons its partitions

- **Found by** the independent test of consumers: a member started while one partition had no majority, and a second joined. The first had read nothing 120 s after the outage.
- **Cause:** the fix of [assignments-5](bug-assignments-5-abandoned-partitions.md) applied only to a request for stable offsets, which `read_uncommitted` turns off.
  It was a wrong guess that only a cooperative member's assignment changes during an OffsetFetch.
- **Fix:** it applies to every request of version 7, which introduced `UNSTABLE_OFFSET_COMMIT`. The group's error is unchanged.
  [Sarama had to be excluded](bug-relays-1-sarama-former-coordinator.md).
- **Checked:** consumers of Java, librdkafka, franz-go and KafkaJS that started during the outage continued from their committed offsets.
- **Limit:** librdkafka still drops the partitions if the connection breaks instead.
- **Test:** `TestFailedOffsetFetchMarksEachPartitionForRetry`.
