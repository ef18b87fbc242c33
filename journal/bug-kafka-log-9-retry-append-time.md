# The acknowledgement of a retry had no append time

- **Found by** the independent test of the Kafka listener: after a killed leader, librdkafka reported the producer's own timestamps.
- **Cause:** the log remembered only a batch's offset.
- **Fix:** state version 3 keeps its time too, at 8 bytes per batch.
- **Test:** `TestRetryIsAcknowledgedWithTheOriginalAppendTime`.
