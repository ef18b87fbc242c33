# undeleted-history: the objects of a history that a rollback has discarded stay in the store (open)

- **Found by** the review of the [manual](../docs/backup.md#when-records-leave-the-store). A cluster is rolled back to a copy that lacks two forced recoveries. In the test, its present history then expires, but all objects from before the rollback stay, also those of the first history.
- **Cause, inferred:** the collector deletes a replaced history by its generation, and the discarded ones are not below the present one.
- **Also:** a stale lease stops every deletion of expired records, until the operator deletes it. That is the cost of [silent-original](bug-silent-original.md).
- **Expected failure:** `TestRecordsThatARollbackHasDiscardedLeaveTheStore`.
