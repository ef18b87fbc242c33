# bucket-4: an undelete returned an earlier log of the name

**Found by** two independent tests, bucket-4 and review-3.

**Symptom.** After `--skip-upload` during an outage, an undelete returned the previous deletion of that name, and called it whole.

**Cause.** The request wrote the deletion object once and ignored a failure. The plan took the newest object for the last deletion.

**Fix.** From cluster version 5 the catalog records the last deleted log of each name, and an undelete refuses an earlier one without `--log-id`. A catalog object that drops a log
is uploaded only after that log's deletion object, which any node can rebuild from the previous catalog object.

Comparing used offsets instead would need no new field, but an empty log leaves them unchanged, and a recovery of the catalog raises them.

**Test.** `TestUndeleteReturnsTheLastLogOfANameOrFails`, `TestCatalogRecordsTheLastDeletedLogOfAName`.

**Cost.** A listing for each deleted log, and a few bytes for each of the last 16,384 deleted names. A deletion below version 5 has no such record.
