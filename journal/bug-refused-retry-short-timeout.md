# refused-retry: a real Kafka retry is refused as a new send (open)

Found by the independent test of the Kafka fixes, in 9a765c7. No run lost or repeated a record, and default settings are not affected.

- With slow fsyncs, `requestTimeout` 250 and `initialRetryTime` 100, all 30 idempotent KafkaJS producers failed permanently. None did with 500 and 100.
- franz-go, limited to Produce version 7 and with unordered timestamps, got `UNKNOWN_SERVER_ERROR` for 134 and 90 of 1,600 records after timeouts.

## Cause

KafkaJS can give a new batch the sequence of an acknowledged one. If their records are equal too, only the timing separates that batch from a
retry. `acknowledgementTracker` refuses one that was created within 500 ms of an acknowledged batch on its connection, and so also such a retry.

## Why it is open

Without that check, a KafkaJS producer with default timeouts loses an acknowledged record, which is worse than an error. No other fix was tried.

`TestRetryAfterAShortTimeoutIsAcknowledged` is expected to fail.
