# finalcheck-1: a recovery without a WAL dropped all cursors once every seal was evicted

- **Found by** an independent test of the fix of [fully-evicted](bug-fully-evicted-without-wal.md), finalcheck-1. v0.4.0 has it too.
- **Symptom:** the records and keys were recovered, and no cursor.
- **Cause:** the cursors came from the last local seal, and from the uploaded checkpoint only if the store was empty.
- **Fix:** without a seal, the uploaded checkpoint supplies the cursors, limited to the store's end.
- **Test:** `TestRecoveryWithoutAWALKeepsTheCursorsOfEvictedSeals`.
- **Not chosen:** taking its whole state. That can be ahead of the store, and name key files that the node has never written.
