# broker-4: consumers skip the first records of a recreated topic

Fixed in v0.4.0, where [an offset is never used twice](offset-reuse.md). The text below describes v0.3.0.

Found by the independent test of the Kafka listener, from an earlier lead. A topic with 100 records was deleted and created again under
running consumers, and got 300 records at once. librdkafka, franz-go and kafka-python continued at offset 100 without an error.

## Cause

Fetch ended at version 12, which names a topic only by its name.

## Fix

Fetch has version 13, with topic IDs. franz-go now reports `UNKNOWN_TOPIC_ID`. librdkafka and kafka-python still skipped 100 records.

Apache Kafka does the same. A consumer is spared only if it happens to fetch while the new topic is shorter than its offset, or if it notices the new ID.

| Of four runs, those in which the consumer skipped records without an error | weir | Apache Kafka 4.1.0 |
|---|---|---|
| librdkafka | 2 | 2 |
| kafka-python | 2 | 4 |
| KafkaJS | 0; once it read the first records last | 3; likewise |
| Java, franz-go | 0 | 0 |

## Cost

A franz-go consumer must be restarted after its topic was recreated.

## Tests

`TestFetchByIDReachesNoLaterTopic`. `TestOffsetOfAFormerTopicIsRefused` is an expected failure for the rest.
