# equal-batch: a new KafkaJS batch is acknowledged as the retry of an equal one

- **Found by** the independent check of Kafka clients' histories. With overlapping sends, a lost response and a leader change, one acknowledged record was missing and another stored twice.
- **Cause:** the [rewind of KafkaJS](bug-kafka-log-6-kafkajs-rewind.md). When the request to the former leader timed out, the next batch took the sequence of an equal, acknowledged one. The real retry then
  got a new sequence.
- **Apache Kafka 4.1.0** had the same loss and the same duplicate, in one run of that case.
- **Fix:** a connection remembers the last offset per log that it has acknowledged in a response without errors. It refuses a duplicate up to that offset that was sent later, and created within 500 ms of that batch.
- **A wrong guess:** that a written response has arrived in time. KafkaJS keeps its connection after a timeout, so without that bound, responses that were delayed by 1.3 s ended 30 of 30 producers with a short timeout.
- **Cost:** that producer's equal batches fail until it is replaced. In the reported case 106 sends failed, and nothing was lost or repeated.
- **Limits:** a connection tracks 64 logs. On a new connection or after a longer pause, such a batch is identical to the retry after a lost response, so that case stays part of kafka-log-6.
- **Test:** `TestEqualBatchAfterAnAcknowledgementIsNoRetry`.
