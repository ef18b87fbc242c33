# KafkaJS drops records and then fails every send (open)

- **Found by** the independent test of the Kafka listener, with sends to four partitions and leader transfers.
- **Cause:** the retry in KafkaJS's `sendMessages.js` skips a broker that has answered, even if a failed partition has moved there. It also rewinds
  the sequences of stored partitions, and the log refuses other records under a used sequence.
- **Tried in faa89d3, and undone:** a batch could reuse the newest batch's sequence if its timestamps were later and it contained the last record of no
  remembered batch. That [stored records twice](bug-groups-1-rewound-duplicate.md), which is worse than a refusal.
- **No fix on the node** reaches the dropped records, because it never receives the skipped retry.
- **Test:** `TestProducerContinuesAfterRewindingItsSequence`, an expected failure.

KafkaJS 2.2.4 with 24 leader transfers on three nodes, two runs each:

| Broker | Missing records of resolved sends | Later sends |
|---|---|---|
| weir | 3, in the reported run | All fail |
| weir at faa89d3 | 12 and 12 | Succeed |
| Apache Kafka 4.1.0 | 12 and 11, and one duplicate | Succeed |
