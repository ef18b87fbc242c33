# KafkaJS drops records and then fails every send (partly open)

- **Found by** the independent test of the Kafka listener, with sends to four partitions and leader transfers.
- **Cause:** the retry in KafkaJS's `sendMessages.js` skips a broker that has answered, even if a failed partition has moved there. It also rewinds
  the sequences of stored partitions, and the log refused other records under a used sequence.
- **Fix of the failures:** from cluster version 3, a batch may reuse the newest batch's sequence if its timestamps are later and it contains the last
  record of no remembered batch. The log still remembers the displaced batch. An older sequence stays refused, because the retry of its successor
  would then be the next batch.
- **Open:** the node never receives the skipped retry. A rewound batch that repeats a remembered record is still refused.
- **Tests:** `TestProducerContinuesAfterRewindingItsSequence`, `TestNewRecordsMayReuseOnlyTheNewestSequence`, and the expected failure `TestRewoundProducerMayRepeatARecord`.

KafkaJS 2.2.4 with 24 leader transfers on three nodes, two runs each:

| Broker | Missing records of resolved sends | Later sends |
|---|---|---|
| weir before the fix | 3, in the reported run | All fail |
| weir | 12 and 12 | Succeed |
| Apache Kafka 4.1.0 | 12 and 11, and one duplicate | Succeed |
