# replicas-6: retention and keyed appends stopped after a loan and the loss of the catalog's majority

- **Found by** an independent test, replicas-6.
- **Symptom:** after the second loss the first offset stopped, and every new key got `BUSY` once the keys had filled their memory.
- **Cause:** a replica on loan fetched no key file until the catalog ended its deferral. The key floor, and with it retention, advances only with the files of a majority.
- **Fix:** a replica on loan fetches the key files at once. Only records are deferred.
- **Rejected:** fetching them at the second loss, when they have one source and the log already depends on them.
- **Cost:** each loan copies the key files of the log's idempotency window, also if its node returns soon. It votes without waiting for them.
- **Test:** `TestLoanKeepsRetentionAndKeysGoingWithoutTheCatalog`.
