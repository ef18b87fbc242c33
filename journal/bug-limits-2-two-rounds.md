# limits-2: records wait 13 s after a node's return

- **Found by** an independent test, limits-2, in a soak with kills. The known issue backup-lag had 15 to 18 s after a failover on busy disks.
- **Cause:** a new leader had kept no frames, and read each log from its disk. A record could also wait for the rounds of two leaders in turn; that this caused the soak's 13 s is inferred.
- **Fix:** followers keep frames too, until they apply the entry of their upload, and an election starts a round within a second. The test's failover now reaches 5.9 s.
- **Cost:** each follower copies its frames once, into up to 1/32 of the memory limit from the entry cache. A node that wins elections makes up to one more PUT a second.
- **Test:** `TestUploadsKeepUpOnABusyDiskAfterAFailover`. The soak was not repeated.
