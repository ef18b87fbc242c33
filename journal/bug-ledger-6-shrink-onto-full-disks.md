# ledger-6: a shrink kept the replicas on full disks (fixed)

- **Found by** the independent test of moves, in 2 of 2 runs on real processes, and in v0.2.0. With 2 of 5 disks full, `weir log update --replicas 3`
  succeeded, and 4 of 15 idle logs then answered `BUSY`. Under load, or from 3 replicas to 1, the shrink waited for as long as the kept node was full or slow.
- **Cause:** `chooseRemoval` preferred only voters that lag, and those of an idle log never do.
- **Fix:** it next prefers a voter on an unhealthy node.
- **Cost:** the first version ignored zones: see [monitor-1](bug-monitor-1-shrink-lost-a-zone.md).
- **Test:** `TestShrinkingLogRemovesUnhealthyNodesFirst`.
