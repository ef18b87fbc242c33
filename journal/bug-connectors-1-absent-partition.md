# connectors-1: a group skips records during an undelete

- **Found by** an independent test, connectors-1. A Java group read none of the unread records of the partitions that were undeleted after the first.
- **Cause:** partition 0 makes all partitions visible, and OffsetFetch answered "no offset" for those without a log. The consumer then started at their end.
- **Fix:** such a partition gets a retriable error. With a backup, so does a deleted topic that the group has used. A topic that is undeleted from its last partition on [appears whole](bug-connectors-3-hidden-topic.md).
- **Cost:** a consumer that starts with a partition whose log was deleted for good reads none of its partitions, as with any partition that has no leader. One that is assigned a deleted topic by hand waits likewise.
- **Test:** `TestPartitionThatIsNotUndeletedYetHasAnUnknownOffset`.
