# empty-send: KafkaJS resolves a send that it has not sent (open)

- **Finder:** not recorded. Commit a47f3f7 first documented it.
- **How it shows:** a producer has cached a topic's metadata, a partition is added, and the producer names it in `send()`. The call resolves with an empty result, and nothing is stored.
  The cache lasts for `metadataMaxAge`, 5 minutes by default.
- **Cause:** in KafkaJS 2.2.4, `Cluster.findLeaderForPartitions` skips a partition that the cache lacks. The send then has no broker, and so no request that could fail.
- **No fix is possible in a broker:** the client sends nothing between the call and its result. Closing a topic's connections when it grows would not be enough, because the same
  happens for a partition that never existed.
- **Test:** `TestResolvedKafkaJSSendToAnAddedPartitionIsStored`, an expected failure with the real client.
- **Checked against cluster version 4:** the reason stands. No stored format or API of weir takes part in a call that sends nothing.
