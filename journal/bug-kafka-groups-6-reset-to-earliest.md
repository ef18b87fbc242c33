# A reset to the earliest offset moved a group to the end

**Found by** the independent test of Kafka groups and topics.

**Symptom.** KafkaJS resolved the offset after `resetOffsets({earliest: true})` as the latest.

**Cause.** It commits -2, which deleted the cursor.

**Fix.** A commit of -2 stores the partition's first offset, at the cost of one read.

**Test.** `TestCommitOfTheEarliestOffsetStoresTheFirstOffset`, `TestCommitOfTheEarliestOffsetMovesTheCursorToTheStart`.
