# runbooks-3: a forced deletion leaves no archive on nodes of v0.2.0

**Found by** the independent test of the operator's procedures.

**Symptom.** During the upgrade, an upgraded server confirmed `log delete --force`, and the reachable nodes of v0.2.0 erased their replicas.

**Cause.** The first catalog change marked the log and added its tombstone. v0.2.0 deletes the replica of a marked log, and looks for a
tombstone only once the log is absent.

**Fix.** At cluster version 2, a forced deletion removes the log and adds the tombstone in one change. The mark keeps the name in use until
a majority confirms, which a forced deletion never required. The command still waits for the reachable replicas.

**Cost.** At that version the name is free while the command still runs. What the old replicas accept meanwhile is archived.

**Limit.** A server of v0.2.0 that receives the command archives only on unreachable replicas, as that release does. A node of v0.2.0 also
erases its replica if a deletion without `--force` has already marked the log.

**Test.** `TestForcedDeletionSetsNoMarkAtClusterVersion2`.
`TestForcedDeletionThroughAReleasedNodeLeavesAnArchive` shows the first limit with the binary of v0.2.0, as an expected failure (older-nodes).

**In v0.4.0.** That branch and both limits are gone: [no node of v0.2.0 runs beside this release](cluster-version.md#rolling-upgrades-from-one-release).
