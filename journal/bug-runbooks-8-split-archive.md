# runbooks-8: the longest archive lacked the newest records

- **Found by** an independent test, runbooks-8.
- **Symptom:** after a forced deletion, the export of the longest archive had 960 of 1,010 records and exit status 0.
- **Cause:** the evicted records were an archive of their own, and neither half knew the other.
- **Fix:** the two are parts of one archive in listings, reads and deletions. While the copy from the store is pending, an export prints the local records and names the missing offsets.
- **Test:** `TestOneArchiveHasTheEvictedAndTheLocalRecords`.
- **Not chosen:** one manifest for both. It needs a migration of existing pairs, which `--data-dir` could not run on a read-only mount.
