# offsets-1: a change of a topic that was being deleted was acknowledged

- **Found by** the independent history check of the Kafka listener. v0.2.0 refused the change.
- **Symptom:** IncrementalAlterConfigs succeeded after the topic's deletion had begun, and DescribeConfigs still returned the former value.
- **Cause:** `updateTopic` skips partitions that are being deleted, and took the empty delta for a change without effect.
- **Fix:** such a topic is not found, as for CreatePartitions. The update of a single log already refused. It costs nothing.
- **Test:** `TestTopicThatIsBeingDeletedCannotBeUpdated`.
