# assignments-4: SetCursor keeps refusing offsets of a recreated log

- **Found by** the independent test of the fix of [callers-5](bug-callers-5-shared-offset.md) (40007b7): after one correct `ErrNotFound`, 20 of 20 restarts got a false one.
- **Cause 1:** after a refusal, the client refuses the rest of the old batch, and only an existing cursor or a repeated call ended that. A program that stored the offset
  after its own append never left the old log's range.
- **Cause 2:** logs were ordered by when the application took their first response. A reader that took it late put the deleted log last, so the report of
  its deletion covered the live log too.
- **Fix:** `GetCursor` followed by a read ends the old batch. A stream records its log when it is answered. A log that answers a read counts as later than all
  that were known when the read began, which also corrects the order after a delayed page.
- **Rejected, not built:** ending the batch at `GetCursor` alone. A consumer that checks its cursor before each update would store old offsets and skip records.
- **Cost:** a program that never reads the new log is still refused each offset in the old range, until it repeats a call. Its cursor calls equal those for the rest of a batch.
  Conversely, a consumer that keeps storing an old batch after a refusal, a `GetCursor` and any read of the new log counts as restarted.
- **Tests:** `TestWriterThatBeginsWithGetCursorIsNotRefusedAgain`, `TestLateFirstBatchOfADeletedLogVoidsNoLaterLog`,
  `TestReadCorrectsTheOrderOfLogsAfterADelayedPage` and `TestRestOfABatchIsRefusedUnlessAReadFollowsGetCursor`.
