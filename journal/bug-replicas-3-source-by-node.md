# replicas-3: a renewed replica supplied no history

- **Found by** an independent test, replicas-3.
- **Symptom:** a log stayed on one copy, and every fetch was refused for its replica ID.
- **Cause:** the fetcher addressed the first member on a node, which was the former ID.
- **Fix:** it addresses the newest, and counts each node once.
- **Test:** `TestSourceIsAddressedByItsNewestReplicaID`.
