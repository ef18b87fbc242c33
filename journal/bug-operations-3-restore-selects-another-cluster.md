# operations-3: `weir restore --log` took another cluster's log for a deleted one

**Found by** an independent test, operations-3.

**Symptom.** A restored cluster had deleted a log. A restore of that name returned the old records of its source, without a warning.

**Cause.** Only the clusters that still had the name counted as candidates.

**Fix.** One that has deleted it counts too, so the command asks for `--cluster-id`.

**Test.** `TestRestoreDoesNotChooseBetweenAClusterAndItsSuccessor`.
