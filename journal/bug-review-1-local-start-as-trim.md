# review-1: a forced recovery dropped the evicted records

- **Found by** an independent review, review-1, with its leads 2 and 3.
- **Symptom:** a node evicted 176 records, restarted, and later lost its WAL. `weir log recover` succeeded, and the records were "removed by retention".
- **Cause:** `OpenCheckpoint` took the start of the local files for the log's first offset, and the next sync wrote that to the manifest as a trim. The recovery also guessed a trim from the retention's size or the wall clock, and never asked the origin of a restored log.
- **Fix:** `OpenCheckpoint` gets the checkpoint's first offset. The manifest's header has version 2, and one of version 1 proves nothing. If objects can precede a store, only that header, the objects of the log, those of its origin, or a trim in the newest uploaded checkpoint explain its start.
- **Tests:** `TestRecoveryAfterARestartKeepsEvictedRecords`, `TestRecoveryKeepsTheRecordsThatOnlyTheOriginHas`, `TestOnlyATrimExplainsTheStartOfAStoreThatObjectsMayPrecede`, `TestHeaderOfVersion1ProvesNoTrim`.
- **Cost:** such a recovery needs the store more often. An archive that v0.4.0 made without a WAL reports its trimmed offsets as missing.
- **Not chosen:** trusting a header of version 1 in a cluster without a store. It is right there, but needs a second reader for a header that the first sync after the upgrade replaces. A distinct type for the first offset was not built.
