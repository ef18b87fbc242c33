# broker-1, broker-2: a refused change of a topic had taken effect

Found by the independent test of the Kafka listener. DeleteTopics answered `POLICY_VIOLATION` after deleting most partitions: beside
CreatePartitions in 10 of 10 runs, and when one partition had no majority. AlterConfigs gave that answer after lowering the retention.
The first case came from the fix of kafka-groups-4, which refuses to delete a log that hides others.

## Cause

The listener deleted the logs one by one, from a list that it had made before. An error after a commit had the code of a refusal.

## Fix

One catalog change selects, checks and marks all logs of the topic. An extension names the topic's first log by ID, and fails once
that is marked. Any error after the commit becomes `REQUEST_TIMED_OUT`.

A topic of over 1,000 partitions takes several changes, from the highest partitions down. All are checked before the first, and an
interrupted deletion must be repeated. Inferring the rest from a mark on partition 0 was rejected, because that mark does not name them.

## Cost

A topic with one unavailable partition cannot be deleted through Kafka until `weir log delete --force` has removed that partition.

## Tests

`TestDeletionBesideAnExtensionLeavesNoLog`, `TestRefusedDeletionKeepsEveryPartition`, `TestUnconfirmedChangeOfRetentionIsNoRefusal`.
