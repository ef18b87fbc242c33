# confirm-4: replacements left old records in the object store alone

- **Found by** an independent test, confirm-4.
- **Symptom:** after each of three nodes had got an empty disk, one damaged byte in an object lost 21 of 80 records. The disks were nearly empty, and the status was `healthy`.
- **Cause:** a new replica skipped the uploaded history for good, and the audit only listed the objects of evicted records.
- **Fix:** a node with room [fetches that history](held-stores.md), from its peers first, and is not `healthy` before. An audit reads the objects of evicted records, at once if a query has failed.
  It replaces a lost one from another replica, or reports it until it is back.
- **Tests:** `TestReplacedDisksKeepTheUploadedHistory`, `TestEvictedHistoryReturnsUpToTheLimit`, `TestRefillSurvivesAPowerLoss`, `TestDamagedObjectOfEvictedRecordsIsNeverHealthy`,
  `TestAuditReplacesAnEvictedObjectFromAnotherReplica`.
- **Cost:** a replaced node copies up to 7/8 of `--local-history-bytes` before the cluster is `healthy`. The audit makes a few requests every 5 s and reads up to 2 MiB/s on each node, so a pass over 1 TB takes six days.
- **What failed:** the status first took the pending fetch from its sample of every 2 s. A small replica was rebuilt within that time, and the next disk was replaced too early.
