# bucket-18: `--to-time` dropped the empty partitions of a topic

**Found by** an independent test, bucket-18.

**Symptom.** A topic was created during an outage. Only the partitions with records were restored, so Kafka clients found no topic.

**Cause.** A log that only the next catalog object has counted if it had records itself.

**Fix.** It also counts if a log with records was created after it, or together with it in one topic.

**Test.** `TestRestoreToATimeHasEveryPartitionOfATopic`.
