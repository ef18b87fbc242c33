# A salvaged log stored a Kafka producer's records twice

- **Found by** reading, and recorded in [kafka-duplicates.md](kafka-duplicates.md).
- **Cause:** without a checkpoint, the last record's time stood for the producers' timestamps, which may be an hour ahead.
- **Fix:** the bound includes that hour. Producer IDs are still compared with the last record's time, which assumes that the nodes' clocks differ
  by less than the producer's age.
- **Cost:** producers from before such a recovery are refused for up to an hour, unless they are restarted.
- **Test:** `TestSalvagedLogRefusesRetriesOfRecordProducers`.
