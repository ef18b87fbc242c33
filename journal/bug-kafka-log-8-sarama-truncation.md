# A Sarama consumer skips records after a forced recovery

Fixed in v0.4.0, where [an offset is never used twice](offset-reuse.md). The text below describes v0.3.0.

- **Found by** the independent test of the Kafka listener: the consumer read 200 of 300 new records.
- **Cause:** weir takes a leader epoch in a Fetch as proof that the client detects truncation. Sarama 1.63 sends that epoch, but never validates its offset.
- **Apache Kafka 4.1.0 does the same** after an unclean leader election. In two runs, three of four Sarama consumers read 200 of 300, with only
  connection errors. The fourth stopped with `OFFSET_OUT_OF_RANGE`. The franz-go consumers read all.
- **No fix was built.** A Fetch does not show whether its client has validated the offset, which it may have done on another connection or node.
  Refusing every such Fetch would stop the clients that do.
- **Test:** `TestUnvalidatedFetchBeyondARecoveryIsRefused`, an expected failure.
