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

## A second fix, in 552638c, was undone too

A batch could reuse the newest sequence, and the log then refused the hash of the displaced batch under any sequence. Records without a key were excluded in a topic
with several partitions, because each retry distributes them anew: a variant that accepted them stored 13 in two partitions. With keys, the reported run continued
without an error, and a model of the client's sequences found no duplicate.

The independent test of the fix found what that model lacked:

| Case | Result |
|---|---|
| A send has one record with a key and one without. Its retry moves the latter, so the rest has another hash. | 21 of 30 producers stored a record twice in one partition. None did before the fix. |
| A request that has timed out arrives late, after a freeze, and displaces a stored batch. | 180 sends failed, and none before the fix. By reasoning, the retry of the late batch can also be stored again. |

The wrong guesses were that a retry has the records of its batch, and that a late request has older timestamps than the stored one. A safe reuse needs the hash of
every record that may be retried, including those of the displacing batch.

KafkaJS also makes duplicates that no broker can prevent. If a partition moves after its acknowledgement, the retry sends the batch again under the next sequence.

## Checked against cluster version 4

The omitted and repeated records are still decided in the client, so no format reaches them. The refusal of later sends was checked again:

- The log now stores timestamps, but KafkaJS renews them in each attempt, so they do not tell a new batch from a retry.
- A new state could hold a hash of every record, which answers the first case of the table within one partition. A record without a key is retried in another
  partition, whose log has never seen it, and equal records are legitimate.
- The refusal is the only sign that the application gets of the omitted records. Kafka accepts the later sends, and lost 11 or 12 records silently.

Nothing was changed.
