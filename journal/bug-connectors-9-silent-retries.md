# connectors-9, incidents-9: Kafka consumers retry a lost object without an error

- **Found by** independent tests, connectors-9 and incidents-9. Java, librdkafka and franz-go got neither a record nor an error in 60 s.
- **Cause:** every failed read became `NOT_LEADER_OR_FOLLOWER`, which clients repeat silently.
- **Fix:** once a read from one offset or time has failed or timed out at the leader for 20 s, it gets `POLICY_VIOLATION`, and the node logs the cause.
- **Rejected:** an error at once would stop Java's consumers for each brief fault of the store. franz-go classes `CORRUPT_MESSAGE` as retriable.
- **Cost:** in a longer outage of the store, consumers of evicted records get an exception where they had waited.
- **Test:** `TestLastingFailureOfAReadStopsTheConsumer`.
