# bucket-12: `--to-time` before the forced recovery of a restored log returned its old restore

**Found by** an independent test, bucket-12.

**Symptom.** The restore had 10,240 of 11,776 records.

**Cause.** The listing of segment objects ended at the first copy of the origin's records, although that belonged to the later history.

**Fix.** Only an object of the log's first generation can end the listing.

**Test.** `TestRestoreToATimeBeforeTheForcedRecoveryOfARestoredLog`.

**Cost.** The plan lists all objects of the later histories.
