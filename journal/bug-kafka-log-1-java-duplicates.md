# Java's producer stored records twice after a freeze

- **Found by** the independent test of the Kafka listener, with default settings and a leader frozen for 3 s.
- **Cause:** Java limits batches in flight per connection. Those for the new leader displaced the unanswered ones from the five that the log
  remembered. The first retry was refused, Java renumbered the others, and the log stored them again.
- **Fix:** the log keeps a producer's last five batches of four former terms for 10 minutes, so their retries get the original offsets. Once it has
  dropped a term early, or has met a retry that it does not remember, a new epoch needs timestamps later than all stored ones.
- **Rejected:** always requiring later timestamps. An ordinary failover would fail records, and a producer that replays old events could start no epoch.
- **Cost:** 520 bytes per producer and former term.
- **Tests:** `TestRetryOfAFormerLeadersBatchIsAcknowledgedAfterLaterBatches`, and the sequencer's `former_batches_test.go`.
