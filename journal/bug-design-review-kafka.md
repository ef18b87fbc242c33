# The design review's leads about Kafka

The review found these by reading. Only the rows that name a test were reproduced.

| Lead | Result |
|---|---|
| OffsetDelete refuses after deleting cursors | It reserves the group: `TestJoinCannotInterruptADeletion`. |
| DeleteGroups forgets a topic that was committed to meanwhile | The reservation also keeps commits out. |
| DeleteGroups ignores permanent errors, and lists partitions from the local catalog | It fails on any error but an unknown partition, and synchronizes the catalog. |
| A group log's replica count comes from the local catalog | Fixed: `TestStaleNodeGivesAGroupLogAllItsReplicas`. |
| A change of configuration reaches a later log of the same name | The topic's logs are resolved at the commit. |
| A stale catalog gives definite answers | Fixed for changes of topics (`TestStaleNodeAltersEveryPartition`) and DescribeConfigs. Not changed for Metadata, or OffsetFetch of all topics. |
| A new topic adopts leftover logs | Refused: `TestNewTopicAdoptsNoLeftoverLog`. Only a repeated creation of over 1,000 partitions adopts logs. |
| Cursors are addressed by name | Open. |
