# evicted-copy-count: without a store, min_history_copies counts replicas that have evicted (open)

- **Found by** an independent test, [operations-4](bug-operations-4-shrink-without-store.md). Under `--object-store none` it was 3, while two replicas could read the history.
- **Cause:** evicted records count as history, whether or not the node has a store.
- **Meanwhile:** the status has the problem `uploaded-history` until that node has fetched them.
- **Expected failure:** `TestEvictedReplicaIsNoHistoryCopyWithoutAStore`.
