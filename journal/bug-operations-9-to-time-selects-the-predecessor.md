# operations-9: `--to-time` took the predecessor of a cluster, and revived a revoked token

**Found by** an independent test, operations-9.

**Symptom.** A restored cluster had revoked a token, and was lost too. A restore to a time before its own restore selected its source without a warning, and had that token again.

**Cause.** As for [operations-3](bug-operations-3-restore-selects-another-cluster.md): only the clusters with logs at that time counted as candidates.

**Fix.** Every cluster with logs counts, so the command asks for `--cluster-id`, and says that the revocations of the others do not apply.

**Test.** `TestRestoreDoesNotChooseBetweenAClusterAndItsSuccessor`.
