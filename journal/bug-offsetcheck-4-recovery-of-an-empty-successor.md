# offsetcheck-4: consumers cannot read a recreated topic that was recovered without records

- **Found by** an independent test of the fix of [sarama-recreation](bug-sarama-recreation-first-offset.md), offsetcheck-4. After a forced recovery, restore or undelete of an empty recreated topic, every new Kafka consumer got `POLICY_VIOLATION` once a record arrived.
- **Cause:** consumers now start at the catalog's first offset instead of 0. The recovery skips from 0 to beyond that offset, so it passed for one that follows a lost record.
- **Fix:** a consumer at the first offset has read nothing, in any history. After such a recovery, `Log.ResolveStartOffset` turns that offset into 0 for fetches, reads, commits and cursors, and no epoch ends below it.
- **Not changed:** the earliest offset of such a log rises with its first record, like that of any log that is recovered without records.
- **Test:** `TestFirstOffsetOfARecreatedTopicStaysValidAfterARecoveryWithoutRecords`.
