# ledgercheck-2: a recovery from a replica on loan dropped the uploaded history

- **Found by** an independent recorded check with random forced recoveries, ledgercheck-2.
- **Symptom:** 3 of 163 records stayed, although the backup had all of them.
- **Cause:** a missing range is filled from its end, which was only in tail objects. Those were no source, so the segment objects were never reached.
- **Fix:** a recovery whose fill fails reads the directories of the tail objects, and fills again with their ranges. The hash chain rejects another history.
- **Test:** `TestRecoveryFromAReplicaOnLoanFetchesItsHistoryFromTheBackup`.
- **Cost:** that recovery reads the directory of every tail object, as a restore does.
- **Left:** if the backup lacks the end of the range, as in the first seconds of a loan beside a late upload, the refusal now names the restore. That is range-end.
