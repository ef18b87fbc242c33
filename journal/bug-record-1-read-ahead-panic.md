# record-1: a Kafka read-ahead panics when the node closes its replicas

- **Found by** an independent test, record-1. A node found its WAL corrupt while consumers caught up from it, and exited with `index out of range` instead of joining again.
- **Cause:** the listeners go on while a node closes its replicas. `CaptureViews` then returned no views, and the read-ahead took the first. By reading, a Fetch took the same result for "no records".
- **Fix:** `CaptureViews` returns a view and an error for each read in every state. A connection waits for its read-aheads.
- **The same kind elsewhere:** every caller of `Cluster.Node`, of `shard.call` and of `ReplicaStatuses` was read. `Tiering.listLocations` checked one result of `Node` for nil and used
  another. It now reads it once. No test reaches that window of a few instructions.
- **Test:** `TestStoppedShardsAnswerEachRead`.
