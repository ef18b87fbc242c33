# copiescheck-3: a recovery without a WAL continued from a former store

- **Found by** an independent test of the [held stores](held-stores.md), copiescheck-3. They had caused it.
- **Symptom:** the log continued at offset 300 instead of 329, and the later records went to an archive.
- **Cause:** of several stores, a replica opened the one that starts last. That was the newest until a refill could move a start back.
- **Fix:** it opens the one that ends last.
- **Test:** `TestNewReplicaInheritsTheStoreThatEndsLast`.
