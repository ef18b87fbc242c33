# silent-original: a copy deleted the evicted records of its stopped original

- **Found by** an independent test of [eviction](tiering.md#what-remains).
- **Symptom:** an original that stayed stopped for a restore window could no longer read its evicted records.
- **Cause:** its leases expired, and silence permitted the deletion.
- **Fix:** the last lease of each earlier history of the catalog never expires, and blocks every deletion of a last copy. The status names it, and the operator deletes it.
- **Test:** `TestOriginalThatIsStoppedForAWindowKeepsItsEvictedRecords`. Four tests that collect after a recovery now delete the lease first.
- **Cost:** one more step after each recovery of the catalog. Until then the store grows, and erased records stay in it.
- **Not chosen:** expiry once the lost nodes are replaced or decommissioned, or once one process has written leases in both histories. A copy does all of that too.
- **Open, as block-level-copy:** such a copy has the history of its original, so it looks like a restart. If it deletes a log, the original can no longer read its evicted records a restore window later.
- **Expected failure of block-level-copy:** `TestBlockLevelCopyDeletesNoEvictedRecordOfItsStoppedOriginal`.
