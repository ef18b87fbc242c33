# incidents-4 and scale-5: connections to the store used up the file descriptors

- **Found by** independent tests. In incidents-4, each cancelled read left a dial to a silent server for two minutes, until appends failed. In scale-5, a restore took 220 of a node's 256 descriptors.
- **Cause:** the connections had no limit, and each opened store had its own.
- **Fix:** a node's stores share one `objectstore.Pool`, whose limit is an eighth of the reserve in `filelimit`, and at most 512. It covers requests, idle connections and dials. A request that waits for its turn fails only if no other makes progress.
- **Cost:** at a low file limit a restore has fewer concurrent requests: 20 at 256, 80 at 1,024. Reads and uploads then queue in one order.
- **Test:** `TestStoresShareALimitOfConnections`.
