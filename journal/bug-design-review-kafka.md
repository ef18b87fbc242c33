# The design review's leads about Kafka

The review found these by reading. Only the rows that name a test were reproduced.

| Lead | Result |
|---|---|
| OffsetDelete refuses after deleting cursors | It stores its decision first: `TestJoinCannotInterruptADeletion`. |
| DeleteGroups forgets a topic that was committed to meanwhile | Commits to a topic wait for its deletion. |
| DeleteGroups ignores permanent errors, and lists partitions from the local catalog | It fails on any error but an unknown partition, and synchronizes the catalog. |
| A group log's replica count comes from the local catalog | Fixed: `TestStaleNodeGivesAGroupLogAllItsReplicas`. |
| A change of configuration reaches a later log of the same name | The topic's logs are resolved at the commit. |
| A stale catalog gives definite answers | Fixed for changes of topics (`TestStaleNodeAltersEveryPartition`), DescribeConfigs, Metadata of an unknown topic (`TestStaleNodeCallsNoTopicUnknown`) and OffsetFetch (`TestStaleCatalogHidesNoOffset`). As in Kafka, Metadata's list of topics and their partition counts can lag. |
| A new topic adopts leftover logs | Refused: `TestNewTopicAdoptsNoLeftoverLog`. Only a repeated creation of over 1,000 partitions adopts logs. |
| Cursors are addressed by name | Each call names the log's ID, which a leader of v0.2.0 checks only for a commit: `TestCursorCallWithALogIDReachesNoLaterLog`. |
