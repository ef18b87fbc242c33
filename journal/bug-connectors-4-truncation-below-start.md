# connectors-4: consumers skip the records after a recovery that lost none

- **Found by** an independent test, connectors-4. The recovery reported offset 0 for a log that began at 50. Java and librdkafka truncated to 0, got `OFFSET_OUT_OF_RANGE`, and reset to the end.
- **Cause:** OffsetForLeaderEpoch returned the recovery's offset without regard to the log's first.
- **Fix:** it returns the first offset if a Fetch from the recovery's would fail. The start of a gap stays valid, so a consumer of lost records still learns of the truncation.
- **Test:** `TestConsumerIsNeverTruncatedToARemovedRecord`.
