# operations-4: without the object store, a smaller log gave up its last readable copies

- **Found by** an independent test, operations-4.
- **Symptom:** under `--object-store none`, `--replicas 1` kept a replica that had skipped the uploaded history. No record was readable afterwards.
- **Cause:** evicted records count as history, and a node without a store skipped its check before a removal.
- **Fix:** such a node fetches its evicted records from the other replicas, whatever `--local-history-bytes`. A retiring replica stays in the catalog, and a source, until every voter has what it has.
  Its files would be [held](held-stores.md) in any case, but a held store can supply records only through the object store.
- **Test:** `TestShrinkingWithoutTheStoreKeepsTheUploadedHistory`.
- **Cost:** the move does not end while a voter has no room for those records. `min_history_copies` still counts a replica that has evicted; the status reports `uploaded-history` for its node.
