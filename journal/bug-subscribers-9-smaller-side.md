# Kafka consumers lose a log on the smaller side of a network partition (open)

- **Found by** the independent test of consumers: after a split of five nodes into 2 and 3, no library read a log whose majority was the two.
- **Cause:** the larger side answered Metadata without a leader, and unlisted the two nodes that knew one. Java and librdkafka also keep asking a node that answers.
- **Fix:** suspected voters stay listed if they are the majority of a partition without a known leader. If a response has no leader at all, the node
  closes the connection at the second consecutive request. Running Java, librdkafka and franz-go consumers now continue.
- **Cost:** while all of a client's partitions lack a majority, it reconnects at every second Metadata request, and may ask a frozen node.
- **Open:** offsets are stored in the partition's log, which a coordinator on the other side cannot reach. KafkaJS needs OffsetFetch after the leader's
  change, and still stops. A group's partitions can be on both sides, so moving the coordinator is no fix. Likewise, one node names only the leaders of its side.
- **Tests:** `TestClientIsDirectedToAMajorityOnTheSmallerSideOfANetworkPartition`, and `TestGroupFetchesOffsetsAcrossANetworkPartition` for the open case.
