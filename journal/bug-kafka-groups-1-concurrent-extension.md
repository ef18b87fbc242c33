# Added partitions kept a former retention

**Found by** the independent test of Kafka groups and topics.

**Symptom.** A raise of retention overlapped CreatePartitions, and the new partitions lost records.

**Cause.** Both calls planned on their own snapshots, and the raise changed one log at a time.

**Fix.** `UpdateLog` with `kafka_topic` changes all partitions in one delta, and an added partition copies the settings of
partition 0 at its commit. That needs no record of the topic in the catalog, and so no migration. The delta of a topic of 10,000
partitions is ten times the usual limit; that size was not tested.

**Test.** `TestRetentionReachesConcurrentlyAddedPartitions`.
