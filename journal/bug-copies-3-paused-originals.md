# copies-3: copies that start while their originals are paused stop the cluster (open)

**Found by** the independent test of the recovery fixes. It is the limit of the fix of runbooks-1.

**Symptom.** Copies of all three nodes start at other addresses while two originals are paused for 8 s. The copies exit in the end, but those originals are
suspect, and every log waits in `possible-loss`. v0.2.0 passed one such run. With one paused original, that original exits and its copy stays, as in v0.2.0.

**Cause.** `CheckAbsent` takes a timeout for absence. The copy then continues above the position that its peers have witnessed, which proves the original old.

**Why it is open.** No fix was built. A paused node is as silent as a lost machine, so waiting for an answer would block each restore to a new address.
A copy that has started can vote and acknowledge under its original's ID, so that original may really lack promises, and must be suspect.

**Test.** `TestCopiesOfPausedNodesLeaveTheLogsAvailable` is expected to fail.

## Comparison with v0.2.0

It is a regression. With two originals paused, appends succeeded afterwards in 6 of 6 runs of v0.2.0 and in 0 of 6 of c504ab0. A copy under v0.2.0 joined with a new ID and was refused.
Now it keeps its ID and raises its WAL position, which proves the original old. Not tried: waiting at the start while the recorded address accepts TCP connections but does not answer.
That would cover a paused process, but neither a paused VM nor a partition.
