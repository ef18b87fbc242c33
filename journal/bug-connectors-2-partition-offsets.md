# connectors-2: a recreated topic uses the offsets of partition 0 again

- **Found by** an independent test, connectors-2. Java and librdkafka read 200 of 300 records after a topic of one partition was recreated with three.
- **Cause:** partition 0 is the log `T` or `T-0`, and used offsets are kept by log name.
- **Fix:** from cluster version 5 on, `State.Apply` starts a new log above the used offsets of both names. Restores use the same lookup.
- **Rejected:** a separate key for partitions is exact, but knows no deletion from before the upgrade.
- **Cost:** a log `T` also starts above a deleted log `T-0` that was no partition of it, and the reverse.
- **Tests:** `TestPartitionNeverRepeatsAnOffsetOrLowersItsEpoch`, `TestSuccessorsOfATopicShareNoOffset`.
