# bucket-10: a restore returns a cursor value that was undone

- **Found by** an independent test, bucket-10. A cursor went from 10 to 1,000 and back while the store lost its responses. The restore had 1,000.
- **Cause:** the state's hash equalled that of the last acknowledged upload, so none followed the unanswered one.
- **Fix:** the hash covers the cursors' revisions, which also holds across a change of leaders. A leader also uploads after any checkpoint that it has sent, which covers a cursor that was created and deleted.
- **Cost:** one more checkpoint of each log with cursors after the upgrade, and one after a cursor is set to its own value.
- **Left:** if a cursor is created, uploaded and deleted, and the leader changes before that upload is recorded, a restore has the cursor until the log's next change. The state has no trace of a deleted cursor. `TestRestoreReturnsNoCursorThatWasDeletedBeforeALeaderChange` shows it.
- **Test:** `TestRestoreReturnsNoCursorValueThatWasUndone`.
