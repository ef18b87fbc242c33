# Running KafkaJS consumers stopped after all nodes were cut off from each other

- **Found by** the independent test of Kafka clients at isolated nodes, as a regression of [an unreleased fix](bug-subscribers-5-isolated-bootstrap-server.md).
  After 22 s without links between three nodes, 6 of 6 consumers of a topic with one replica had stopped, and did not restart.
- **Cause:** an isolated node closed the connection instead of answering FindCoordinator with `COORDINATOR_NOT_AVAILABLE`. KafkaJS retries that code, but asks each broker only once
  after a close. It then throws `KafkaJSGroupCoordinatorNotFound`, which is not retriable.
- **Fix:** the node closes only a connection that may be librdkafka's, for which the close was added. KafkaJS asks the next broker after six attempts.
- **Cost:** Sarama, and clients that send no software name in ApiVersions, get the error again, as from v0.2.0. An independent test measured that (roster-1):
  when the coordinator alone was isolated, 7 of 114 running KafkaJS consumers paused for 39 to 44 s, and Sarama for up to 22 s. With the close it was 7 s and 1 s, and
  with v0.2.0 half of the KafkaJS consumers paused for 26 to over 60 s. [A split of two minutes](bug-roster-2-long-split.md) still stops them.
- **Test:** `TestIsolatedNodeAnswersFindCoordinatorOfKafkaJS`. `TestIsolatedNodeClosesAFindCoordinatorConnection` now begins its connections as librdkafka does: without
  ApiVersions, they were those of KafkaJS, so it required this bug.
