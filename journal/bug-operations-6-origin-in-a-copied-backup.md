# operations-6: one undeleted log kept a copied backup from restoring any log

**Found by** an independent test, operations-6.

**Symptom.** The restore failed because the former bucket was gone, although the copy had every object.

**Cause.** The origin of that log kept the URL of its undelete.

**Fix.** The plan reads an origin that was in the source's own store from the requested one.

**Test.** `TestCopyOfABackupHasTheOriginOfAnUndeletedLog`.
