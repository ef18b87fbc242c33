# backupcheck-2: a restore after a gap acknowledged the repeats of the records that it lacked

- **Found by** an independent test, backupcheck-2. A cluster was lost during its first backup. After the restore, 5 of 5 keyed repeats got `duplicate: true` with an offset in the gap.
- **Cause:** the gap was removed like a trim, after which keys stay live. That is the mistake of [ledgercheck-1](bug-ledgercheck-1-keys-of-a-lost-prefix.md). Without a key object, the log refused all keyed appends instead.
- **Fix:** the restored state expires the keys below its first offset.
- **Cost:** the keys of records that retention had removed before the gap end too. The warning says so.
- **Test:** `TestLogWithoutACompleteStateIsRestoredAfterItsGap`, which had required the refusal.
