# A token added a partition to a foreign topic

**Found by** the independent test of Kafka groups and topics.

**Symptom.** A token with `admin:payments-` added a partition to `payments`, and read its records.

**Cause.** Only the new names were authorized.

**Fix.** The commit requires `admin` on every existing log of the topic.

**Test.** `TestAddedPartitionNeedsTheAdminRightOnItsTopic`.
