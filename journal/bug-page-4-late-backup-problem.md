# page-4: the status is healthy while the backup breaks its promise

- **Found by** an independent test, page-4. Without its store the cluster stayed `healthy` for a minute, and the status page did not show that a cluster has no backup.
- **Cause:** the limit on the pending age was a minute, where the promise is 10 s.
- **Fix:** the limit is 10 s, and the page's summary says "no backup".
- **Cost:** a store that pauses for over 5 s can make the cluster `degraded` for that time.
- **Test:** `TestClusterIsDegradedOnceTheBackupBreaksItsPromise`. The page's text has none.
