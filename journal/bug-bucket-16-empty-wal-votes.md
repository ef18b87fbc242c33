# bucket-16: a node without its WAL and its store voted as a new one

- **Found by** an independent test, bucket-16.
- **Symptom:** two of three nodes crashed and lost both directories. They elected a leader, and acknowledged an append at offset 0.
- **Cause:** only the store showed that a WAL had existed. The stamp was compared with the files that exist, so a missing one went unnoticed.
- **Fix:** `CheckNodeFiles` reports lost state if the stamp or a clean stop names a WAL that is gone. Without either file the replicas were already suspect.
- **Test:** `TestMajorityWithoutItsWALsAcknowledgesNothing`, for four sets of lost files, after a crash and after a stop.
- **What failed:** reporting the loss before the wait of a restored sole voter. One `weir log recover _catalog` then accepted the loss of the WAL without having named it.
