# A Sarama consumer skips records after a forced recovery (open)

- **Found by** the independent test of the Kafka listener: the consumer read 200 of 300 new records.
- **Cause:** weir takes a leader epoch in a Fetch as proof that the client detects truncation. Sarama 1.63 sends that epoch, but never validates its offset.
- **No fix was tried,** and the case was not run against Kafka.
- **Test:** `TestUnvalidatedFetchBeyondARecoveryIsRefused`, an expected failure.
