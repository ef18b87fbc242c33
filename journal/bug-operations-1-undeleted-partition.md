# operations-1: an undeleted partition of a protected topic is not protected

- **Found by** an independent test, operations-1. A partition was deleted, its topic protected, and the partition undeleted. It could then be deleted again.
- **Cause:** a restored log has the settings of its source.
- **Fix:** it [inherits the protection](bug-runbooks-2-unprotected-partition.md), and the topic's retention if that is longer. One with a single replica is refused if partition 0 has more.
- **Test:** `TestUndeletedPartitionOfAProtectedTopicIsProtected`.
