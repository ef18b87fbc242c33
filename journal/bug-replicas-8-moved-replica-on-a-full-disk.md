# replicas-8: a full disk kept the replicas that had moved away

- **Found by** an independent test, replicas-8.
- **Symptom:** a node without a free block reported no replica, kept 150 MB of files, and stayed full.
- **Cause:** the deletion waited for the durable copy of the catalog, without which a restart would begin the replica again with an empty log.
- **Fix:** the mark in the WAL's reserved space that a deleted log already used now covers a finished move too.
- **Test:** `TestNodeThatCannotSaveTheCatalogDeletesAReplicaThatHasMoved`.
