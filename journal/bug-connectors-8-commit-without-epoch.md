# connectors-8: a restored log refuses all commits of Sarama and kafka-python

- **Found by** an independent test, connectors-8. Each commit got `POLICY_VIOLATION`, and each restart repeated all records.
- **Cause:** these clients commit without a leader epoch, which a recovered log refused for any offset.
- **Fix:** a recovery skips offsets, so the offset names its history. Only one between a recovery's offset and its first new record is refused.
- **Test:** `TestRecoveredLogRefusesClientsWithoutEpochsUntilTheyWereStopped`. It had required the refusal of an offset that only the new history has, and now requires that of an ambiguous one.
