# KafkaJS drops records and then fails every send (open)

- **Found by** the independent test of the Kafka listener, with sends to four partitions and leader transfers.
- **Cause:** the retry in KafkaJS's `sendMessages.js` skips a broker that has answered, even if a failed partition has moved there. It also rewinds
  the sequences of stored partitions, and the log refused other records under a used sequence.
- **Tried in faa89d3, and undone:** a batch could reuse the newest batch's sequence. The retry of the displaced batch was then
  [stored twice](bug-groups-1-rewound-duplicate.md).
- **Fix of the later sends:** a batch may reuse the newest sequence, and the log keeps the hash of every batch whose acknowledgement the producer may have missed:
  the displaced one, and the last of each recent term. It refuses those under any sequence, for as long as it knows the producer. It never acknowledges them,
  because an equal batch may be a new send.
- **Cost:** after its first reuse, a producer can never send a batch equal to one of those. It has at most 1,024 hashes, and is then refused as before.
  Payload version 3 has one more flag, and state version 3 three more fields per producer.
- **What remains:** records without a key in a topic with several partitions, as in the reported run. Each retry distributes those anew, so a log cannot know
  that no other partition has them. No fix on the node reaches the dropped records, because it never receives the skipped retry.
- **Limit, by reasoning:** a retry that a custom partitioner or added partitions regroup is not recognised.
- **Tests:** `TestProducerContinuesAfterRewindingItsSequence`, and the sequencer's `reused_sequences_test.go`.
  `TestProducerWithoutKeysContinuesInOneOfSeveralPartitions` is expected to fail.

KafkaJS 2.2.4 with 24 leader transfers on three nodes:

| Broker | Missing records of resolved sends | Later sends |
|---|---|---|
| weir, without keys | 3 | All fail |
| weir, with keys | 12 | Succeed |
| Apache Kafka 4.1.0, two runs | 12 and 11, and one duplicate | Succeed |

Two variants failed with seven producers of up to 10 records per send, six partitions, 16 transfers and four kills:

| Variant | Result |
|---|---|
| The new batch must be at least as large as the displaced one, which needs no hash of the first record | A producer with keys still failed every send. |
| A batch without keys is refused once, to end its retry, and the next is stored | Every producer continued, but 13 records in two runs were stored under a reused sequence although another partition had them. |

Those runs also showed duplicates that no broker can prevent. If a partition moves after its acknowledgement, KafkaJS's retry sends the batch again under the next sequence.
