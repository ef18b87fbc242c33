# bucket-10: a restore returns a cursor value that was undone

- **Found by** an independent test, bucket-10. A cursor went from 10 to 1,000 and back while the store lost its responses. The restore had 1,000.
- **Cause:** the state's hash equalled that of the last acknowledged upload, so none followed the unanswered one.
- **Fix:** the hash covers the cursors' revisions, which also holds across a change of leaders. A leader also uploads after any checkpoint that it has sent, which covers a cursor that was created and deleted.
- **Cost:** one more checkpoint of each log with cursors after the upgrade, and one after a cursor is set to its own value.
- **Across a change of leaders:** a new leader knows nothing of sent checkpoints, and the state had no trace of a deleted cursor. From cluster version 5 on it counts the deletions, and the hash covers that count.
  That is sequencer state version 5, which only a log with a deleted cursor gets. A cluster below version 5 refuses to restore such a log.
- **Rejected:** a checkpoint from each new leader that cannot rule out a deletion by the number of entries. Every few elections would cost each idle log a segment object.
- **Tests:** `TestRestoreReturnsNoCursorValueThatWasUndone`, `TestRestoreReturnsNoCursorThatWasDeletedBeforeALeaderChange`, `TestOnlyACountedDeletionOfAnUpgradedLogEnablesVersion5`, `TestRestoreBelowVersion5RefusesOnlyCountedCursorDeletions`.
