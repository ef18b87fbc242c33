# assignments-5: a cooperative librdkafka member never reads its partitions (open)

- **Found by** the independent test of Kafka assignments: a member reported `NOT_COORDINATOR`, kept its partitions, and read none of them.
- **Cause:** librdkafka does not repeat an OffsetFetch that fails with an error of the group after its assignment has changed.
- **Triggers:** [withholding a partition](bug-kafka-groups-3-unavailable-partition.md) added one, and was undone. The other is older: members join while two of five
  nodes pause repeatedly. It hit 2 of 20 groups at c7de5a7.
- **No fix was built.** A former coordinator has to answer `NOT_COORDINATOR`. `UNSTABLE_OFFSET_COMMIT` with the offset -1000 makes librdkafka ask again, but
  sends no client to the new coordinator.
- **Test:** none. The fault is a race inside librdkafka, and the node's answer is the one that the protocol prescribes.
