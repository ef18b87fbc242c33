# restores-2, restores-5: a dropped replica deleted records that its log no longer had

**Found by** the independent test of restores.

**Symptom.** The survivor of an earlier recovery returned to a restored cluster, and its 30 acknowledged records were in no archive (restores-2).
Restored copies from before a recovery deleted 100 records whose survivor had no copy (restores-5).

**Cause.** A dropped replica archives only from the recovery's offset on. That assumes that its earlier records are the log's, and that the log still has them.

**Fix.** A replica of a replaced history lowers the offset to that of each recovery that only one history has. A suspect replica that was dropped before
its node started archives everything, unless the log has a leader. So does a store without a WAL, or a node that has lost the replaced catalog.

**Cost.** Those archives can repeat records that the log has. The search for a leader can delay a restored node's replicas by 3 s.

**Tests.** `TestSurvivorOfAReplacedRecoveryArchivesItsReusedOffsets`, `TestRestoreArchivesACopyWhoseDroppingRecoveryHasLostItsSurvivor`.
