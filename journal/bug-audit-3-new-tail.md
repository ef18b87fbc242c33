# audit-3: a new `Tail` of an existing log gets `NOT_FOUND`

- **Found by** an independent check of clients' histories, at a node that was cut off while the log was recreated.
- **Cause:** the node bound the stream to the log ID in its own catalog before any leader had served it. It is
  [history-4](bug-history-4-outdated-route.md) on the node's side.
- **Fix:** if that ID is not found before the first response, the node refreshes its catalog and starts again, or answers `UNAVAILABLE`.
  Binding only with the first response was rejected: a relayed page has no log ID, so the stream could later continue in another log.
- **Cost:** one refresh of the catalog in that case.
- **Test:** `TestNewTailAtAnOutdatedNodeReadsTheRecreatedLog`.
