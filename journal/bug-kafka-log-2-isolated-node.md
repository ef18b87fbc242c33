# Kafka clients stayed on a node that had lost the leader

- **Found by** the independent test of the Kafka listener: Java and librdkafka stalled for a whole network partition.
- **Cause:** Metadata used only the local replica, and these clients keep asking a node that answers.
- **Fix:** a node whose replica knows no leader asks the others. If it finds none and suspects half of the cluster, it closes the connection.
  It still answers a client for which it knows any leader, such as that of its own single-replica log.
- **Cost:** Metadata takes up to 250 ms longer during an election.
- **Tests:** `TestFollowerWithoutALinkToTheLeaderNamesIt`, `TestIsolatedNodeWithoutLeadersClosesAMetadataConnection`.
