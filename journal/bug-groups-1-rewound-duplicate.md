# groups-1, groups-4: the fix of kafka-log-6 stored KafkaJS batches twice

- **Found by** the independent test of Kafka groups, with concurrent sends to one partition and a killed leader: five or six duplicates in each of three runs.
- **Cause:** faa89d3 let a batch take the sequence that KafkaJS had rewound. The retry of the displaced batch then had the next sequence, and was stored
  again. The change also made replicas diverge from earlier builds of the unreleased cluster version 3 (groups-4).
- **Fix:** faa89d3 is undone. The build before it showed neither bug.
- **Cost:** [kafka-log-6](bug-kafka-log-6-kafkajs-rewind.md) is open again in full.
- **Test:** `TestProducerContinuesAfterRewindingItsSequence` fails as an unexpected success if a rewound sequence is accepted.
