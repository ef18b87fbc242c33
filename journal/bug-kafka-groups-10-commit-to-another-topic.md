# A commit reached another topic

**Found by** the independent test of Kafka groups and topics.

**Symptom.** A commit for a deleted partition moved the cursor in a new log of its name.

**Cause.** The coordinator gave a deleted partition its former name.

**Fix.** A deleted partition is unknown. Cursors are still addressed by name, from the coordinator's local catalog.

**Test.** `TestCommitForADeletedPartitionReachesNoOtherTopic`.
