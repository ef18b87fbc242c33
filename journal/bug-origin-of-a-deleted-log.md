# The origin of a deleted log was collected within that log's restore window

**Found by** a review of the code.

**Symptom.** An undeleted log was deleted with `--skip-upload` before it had copied its history. That history left the store 7 days after the first deletion.

**Cause.** The collector kept only the origins of existing logs.

**Fix.** It also keeps those in the deletion objects of the restore window.

**Test.** `TestOriginOfADeletedLogStaysForThatLogsRestoreWindow`.

**Cost.** A new leader of the catalog reads each such object once.
