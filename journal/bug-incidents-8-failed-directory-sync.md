# incidents-8: one failed fsync of a directory stopped a log's segment objects

- **Found by** an independent test, incidents-8. After one `EIO`, eviction and deletion stayed blocked.
- **Cause:** the store refused that name for the life of the process, because a second fsync proves nothing, and the uploader repeats exactly that name.
- **Fix:** the repeated put replaces the file with a copy of itself, by a rename, and then syncs. That is a new change of the directory, as a new name would be, and also serves the objects whose names are fixed.
- **Left:** as with a new name, the directories above are only synced again.
- **Tests:** `TestPutIsRepeatedUnderTheSameNameAfterAFailedSync`. `TestRepeatedOperationSyncsWhatAnotherProcessHasNot` had required the refusal, and now requires it for as long as the rename fails.
