# confirm-8: an archive without a WAL lacked the evicted records

- **Found by** an independent test, confirm-8.
- **Symptom:** 30 of 150 acknowledged records were archived. The collector would have deleted the others.
- **Cause:** only the checkpoint named the objects before a store.
- **Fix:** without one, the archive notes the start of the store, and the copy finds the history by its hash, as [a recovery does](bug-review-1-local-start-as-trim.md). If no objects reach it, the archive keeps its error.
- **Tests:** `TestOneArchiveHasTheEvictedAndTheLocalRecords`. The seeded runs no longer exempt such records.
