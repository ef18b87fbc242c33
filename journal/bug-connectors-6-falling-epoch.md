# connectors-6: librdkafka stalls on a recreated topic

- **Found by** an independent test, connectors-6. librdkafka ignored the new leader as outdated, and reported nothing.
- **Cause:** the leader epoch began again with the new log's term. By reading, it also fell after the deletion of a recovered log, and in half of the repeated undeletes of one log.
- **Fix:** the epoch's high part numbers the histories of the partition, not of the log. The catalog keeps the next number with each deleted name, and a new log or a restore shifts its numbers above it.
- **Rejected:** continuing the term would need the deleted log's last one, which a forced deletion does not learn.
- **Limit:** an epoch has 31 bits. A recreation takes 1 of 16,384 numbers, and a recovery or an undelete about 1,024. After that the epoch falls once, and running librdkafka consumers need a restart.
  It also falls for a name that was deleted below cluster version 5 or is not among the last 16,384, and for a log that a lost catalog alone knew.
  A log that is only ever undeleted lasts 31 times. Numbering an undelete with 1 would need another place for the checksum that tells the sides of a network partition apart, so it is open as `epoch-wrap`.
- **Test:** `TestPartitionNeverRepeatsAnOffsetOrLowersItsEpoch`.
- **Expected failure of epoch-wrap:** `TestLeaderEpochRisesThroughManyUndeletes`, `TestHistoryNumberRisesForANameThatVersion4HasDeleted`.
