# connectors-11: an idempotent producer stops on a recreated topic

- **Found by** an independent test, connectors-11. librdkafka got a fatal `OUT_OF_ORDER_SEQUENCE_NUMBER`. With Apache Kafka 4.1.0 the same script's producer continued, in two of two runs.
- **Cause:** the producer continues its sequence, and a log takes an unknown producer's sequence above 0 for a gap.
- **Fix:** in a log that starts above offset 0, the lowest batch that has met the gap twice, with no other result in between, gets a third attempt with `StartsSequence`. A log that has never stored
  an append of that producer then begins there. It needs payload version 5.
- **Rejected:** accepting any first sequence would let a batch overtake one that got `BUSY`. `UNKNOWN_PRODUCER_ID` does not help KafkaJS, and is fatal for a retry of librdkafka.
- **Cost:** two retries for each partition after a recreation. In such a log, a real gap is reported one retry later.
- **Test:** `TestIdempotentProducerContinuesInARecreatedTopic`.
