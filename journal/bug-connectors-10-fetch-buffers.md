# connectors-10: a Fetch across a gap takes 1 MiB for each partition

- **Found by** an independent test, connectors-10. Two consumers of 700 restored partitions took a heap of 1.3 GiB, and other logs' appends got `BUSY`.
- **Cause:** the estimate of a partition's buffer counted skipped offsets as records, and only used bytes are charged.
- **Fix:** the estimate leaves out gaps. It can also be too high after a large first record, so a buffer that is less than half full is replaced by a copy.
- **Test:** `TestBufferOfAFetchFollowsItsRecords`.
