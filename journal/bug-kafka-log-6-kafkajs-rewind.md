# KafkaJS drops records and then fails every send (open)

- **Found by** the independent test of the Kafka listener, with sends to four partitions and leader transfers.
- **Cause:** the retry in KafkaJS's `sendMessages.js` skips a broker that has answered, even if a failed partition has moved there. It also rewinds
  the sequences of stored partitions, and the log refuses other records under a used sequence.
- **No fix was built.** The node never receives the skipped retry. Storing a batch under a used sequence would let the displaced batch's retry be
  stored twice. The case was not run against Kafka.
- **Test:** `TestProducerContinuesAfterRewindingItsSequence`, an expected failure, shows the refusal.
