# Deleting one log hid other partitions

**Found by** the independent test of Kafka groups and topics.

**Symptom.** After `weir log delete T-2`, partitions 3 to 5 vanished, and a new topic `T` inherited their records.

**Cause.** `CountPartitions` follows the lowest log of each addition.

**Fix.** `DeleteLog` refuses such a log while higher partitions exist. It checks the latest catalog before the commit, not at it.
Partitions that v0.2.0 has already hidden stay hidden, and a new topic can adopt them until their logs are deleted.

**Test.** `TestDeletionOfALogHidesNoPartition`.
