# relays-1: Sarama keeps asking a former coordinator for offsets

- **Found by** the independent test of the group and forwarding fixes: after a leader transfer of the group's log, every `ManagePartition` of Sarama 1.63 failed
  with `UNSTABLE_OFFSET_COMMIT`. No release has the bug.
- **Cause:** the fixes of [assignments-5](bug-assignments-5-abandoned-partitions.md) and [subscribers-3](bug-subscribers-3-read-uncommitted.md) replace a partition's
  `NOT_COORDINATOR` for librdkafka. Sarama reads only the partition's error, and so never looked up the coordinator again.
- **Failed attempt:** keeping `NOT_COORDINATOR` without `RequireStable`. Sarama sets that flag with `ReadCommitted`, and then still failed.
- **Rejected by reasoning:** a list of librdkafka's software names, because each binding sets its own.
- **Fix:** the error is replaced only on a connection whose ApiVersions request had a software name other than `sarama`. librdkafka sends a name on every connection.
  Sarama sends that name, or no request.
- **Checked:** Sarama with its defaults, with `ReadCommitted`, and without ApiVersions. librdkafka members that start during an outage still continue from their offsets.
- **Cost:** a response depends on the software name. Another library that sends a name and ignores the group's error would have the same bug.
- **Test:** `TestSaramaGetsNotCoordinatorForEachPartition`.
