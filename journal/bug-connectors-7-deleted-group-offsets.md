# connectors-7: a KafkaJS group skips a recreated topic's records, as with Kafka

- **Found by** an independent test, connectors-7. The group read none of the 100 records that a recreated topic got while its member was paused.
- **Cause:** KafkaJS joins again after `NOT_LEADER_OR_FOLLOWER`. The group's offset was deleted with the topic, and its default is to start at the end.
- **Apache Kafka 4.1.0 does the same:** 0 of 100 records and no error, in two of two runs of the same script on three brokers.
- **No change.** Answering the first offset would override the application's `fromBeginning: false`, also after it has deleted its offsets on purpose. The manual promised too much, and now states this.
