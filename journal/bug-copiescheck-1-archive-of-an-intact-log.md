# copiescheck-1: a move archived a restored log that had lost nothing

- **Found by** an independent test of the [held stores](held-stores.md), copiescheck-1.
- **Symptom:** after two restores and a move, the former replica became an archive, and the cluster was `degraded`.
- **Cause:** a held store counted as lost if it ended anywhere between the lowest offset of any recovery and the last gap.
- **Fix:** each recovery is compared by itself. A voter that has the store's last frame shows that it is of the present history.
- **Test:** `TestMoveOfAnIdleRestoredLogArchivesNothing`. Its first two forms passed without the fix, because the voters had every frame on their disks.
