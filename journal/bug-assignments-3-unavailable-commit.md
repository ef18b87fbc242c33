# assignments-3: an unavailable partition fails the other offsets of a commit

- **Found by** the independent test of Kafka assignments: with three of ten partitions unavailable, the auto-commits of Java, librdkafka and franz-go
  stored no offset of the other seven. They stayed at 4 or 8, of 90.
- **Cause:** the round that collects fencing tokens waited for every partition, so the round that uses them began after the deadline.
- **Fix:** after 1 s, the cursors that have a token continue, and each late token joins a later round. A check of the group still lies between
  every token and its use.
- **Not enough:** with that alone, Java and librdkafka reached 88 to 90, but franz-go 40. It takes the first partition's error for the group's, and repeats
  its outdated request. The response now begins with a stored offset.
- **Rejected, not built:** an independent sequence for each cursor. Every commit would check the group once per partition, and a rebalance could split one
  whose partitions are all healthy.
- **Cost:** a commit with a slow partition can be stored in part, as its response says. The response still takes 5 s.
- **Not enough either:** a request has 512 concurrent calls, so 512 unavailable partitions occupied all of them. A higher limit lets one group take the node's calls.
  A larger request now divides half of its timeout among its batches of 512 calls for tokens, and tries the slow partitions again after the others.
- **Limit:** the node has 4,096 calls, so eight such commits at once can still delay other groups.
- **Tests:** `internal/server/kafka/group/cursors_test.go`.
