# access-5: small Kafka requests with large responses exceed the memory limit

- **Found by** the independent test of limits: 1,000 clients that asked for all topics, or for all offsets of a group, took a node with 5,000 partitions to
  between 323 and 546 MiB of 256 MiB.
- **Cause:** only the elements of a request were reserved. These requests have none, and their handlers hold state for each partition while they wait for other nodes.
- **Fix:** such handlers wait in a queue, weighted by their partitions. Each kind has its own, so that an OffsetFetch of an unavailable partition delays no
  Metadata. ListGroups, DescribeGroups and DeleteGroups run four at a time, as gRPC's listings do. The same loads peaked at 180 MiB.
- **Rejected:** a refusal, which for Metadata can only close the connection.
- **Cost:** large requests wait under load. Of the 1,000 clients that each asked for 5,000 offsets at once, two thirds timed out. By default, 16 Metadata requests
  for a topic of 2,000 partitions run at once, and each can wait 250 ms for a frozen node.
- **Also:** the same test saw CreatePartitions with `validate_only` succeed without `admin` on the existing logs, which only the real change checked.
- **Tests:** `TestSmallRequestsWithLargeResponsesAreQueued`, `TestValidationOfAddedPartitionsNeedsTheRightOnExistingOnes`.
