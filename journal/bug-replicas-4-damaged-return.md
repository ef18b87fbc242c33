# replicas-4: a loan never ended if its node returned with a damaged replica

- **Found by** an independent test, replicas-4.
- **Symptom:** the log stayed moving, on two copies.
- **Cause:** the renewal waited for the history of the replica on loan, which was retiring and fetched nothing.
- **Fix:** that of [replicas-1](bug-replicas-1-early-renewal.md): a renewal waits for the catalog's voters, and not for those of the log's present configuration.
- **Test:** `TestRenewalWaitsForNoRetiringLoan`.
