# confirm-2 and confirm-3: new records wait for the whole history

- **Found by** an independent test, confirm-2 and confirm-3. After a forced recovery, or an upgrade that added a store, a log of 900 MB uploaded no new record for as long as its history took.
- **Cause:** a log uploaded strictly in the order of its stream.
- **Fix:** after a recovery, the tail objects continue where the former history's segment objects end, so a restore has the whole log at once. With any other backlog, the frames in memory go up after a gap. Only the leader knows of
  those ranges, and it moves the marks over them once the gap is closed.
- **What failed:** the first fix still lost the 4.6 s before the first round. A log that overflowed the kept frames kept none until then; now it begins again at once.
- **Cost:** while a history is uploaded, the new records take up to half of the concurrent puts.
- **Left:** a log that has an earlier complete state is restored to that, with a warning, until the gap of an outage is closed. See [backup-lag](backup-lag.md#left).
- **Tests:** `TestRecoveredLogIsRestoredWholeWhileItsHistoryIsCopied`, `TestNewRecordsDoNotWaitForTheFirstUploadOfTheHistory`.
