# bucket-17 and incidents-1: many logs fill a disk beside a healthy store

- **Found by** two independent tests, bucket-17 and incidents-1. With 20 or 40 logs, every append got `BUSY` although all was uploaded.
- **Cause:** only sealed segments in segment objects are evicted, and nothing hastened either. Each replica kept up to 64 MiB.
- **Fix:** a node sums what it cannot evict. Once that exceeds its free space or `--local-history-bytes`, it asks the leaders of the largest logs to seal and upload them, until half is left. A request is needed because the node
  with the small disk may lead none of them. A leader seals no further segment of a log before the objects of the last exist.
- **Measured:** 1 GB went to 200 logs on a disk of 500 MiB, at about 11 MB/s and without a limit. With every step at its interval of 5 s, 26 appends were refused. With steps of 1 s while the pressure lasts, one was, at its onset.
- **Cost:** a small limit with many logs makes small segments and objects.
- **Left:** the first eviction follows in up to 15 s, and waits for the key file of a recent idempotency key, up to 2 minutes. The disk must hold the appends of that time. Leaders of v0.4.0 ignore the request.
- **Test:** `TestLocalHistoryLimitHoldsWithManyLogs`.
