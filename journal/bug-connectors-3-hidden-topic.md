# connectors-3: a cluster's restore hides a topic

- **Found by** an independent test, connectors-3. A producer had created its topic with another number of partitions before the restore, and one of the two topics became unreachable.
- **Cause:** only a restore with `--log` compared topics.
- **Fix:** `CheckRestoredPartition` runs for every restored log. A cluster's restore creates all partitions 0 last, so a topic that spans several changes of the catalog appears whole.
  Partition 0 may follow the restored partitions of a later extension, which gives a single topic's undelete the same order.
- **Tests:** `TestRestoreOfAClusterRepeatsNoOffsetAndHidesNoTopic`, `TestTopicThatIsUndeletedFromItsLastPartitionAppearsWhole`.
