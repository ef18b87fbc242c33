# The name of a partition resolved as a topic

**Found by** the independent test of Kafka groups and topics.

**Symptom.** Deleting or altering the absent topic `T-1` destroyed partition 1 of `T`.

**Cause.** `FindPartition` fell back to any log with the topic's name.

**Fix.** It accepts only a log that was not created as a partition. A client that used `T-1` as a topic must use partition 1 of `T`.
A topic `T-1` can now be created beside it, [as the log `T-1-0`](kafka-administration.md#names).

**Test.** `TestNameOfAPartitionIsNoTopic`.
