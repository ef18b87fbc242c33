# offsetcheck-3: consumers of an empty recreated topic stop when its predecessor is undeleted

- **Found by** an independent test of the fix of [sarama-recreation](bug-sarama-recreation-first-offset.md), offsetcheck-3. Java, Sarama and kafka-python got `POLICY_VIOLATION` for each fetch.
- **Cause:** the empty log gave its consumers its first offset, 101. Its deletion counted that offset as used, so the undeleted log, which ends at 100, resumed at 102, and 101 passed for lost.
- **Fix:** the deletion of a log that has had no record uses no offset, so the undeleted one resumes at 101. Until that record arrives, fetches, reads and cursors accept the offset as the log's end, for any history.
- **Rejected:** resuming at 100, as after an undelete without a successor, would make those consumers skip one record.
- **Test:** `TestConsumerOfAnEmptyRecreatedTopicContinuesInItsUndeletedPredecessor`.
