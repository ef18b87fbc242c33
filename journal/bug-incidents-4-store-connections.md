# incidents-4 and scale-5: connections to the store used up the file descriptors

- **Found by** independent tests. In incidents-4, each cancelled read left a dial to a silent server for two minutes, until appends failed. In scale-5, a restore took 220 of a node's 256 descriptors.
- **Cause:** the connections had no limit, and each opened store had its own.
- **Fix:** a node's stores share one `objectstore.Pool`, whose limit is an eighth of the reserve in `filelimit`, and at most 512. It covers requests, idle connections and dials. A request that waits for its turn fails only if no other makes progress.
  That left the nodes of scale-5 responsive, but still at 256 descriptors, because each of 128 restoring replicas had a key file open. The same limit now bounds those, and the peak was 206. Merges of key files still take theirs from the reserve.
- **Cost:** at a low file limit a restore has fewer concurrent requests and replicas: 20 at 256, 80 at 1,024. Reads and uploads then queue in one order. On a shared machine, one restore of 3,000 logs took 35 s at 256, and one 18 s at 8,192.
- **Tests:** `TestStoresShareALimitOfConnections`, `TestRestoreKeepsItsKeyFilesWithinTheFileLimit`.
