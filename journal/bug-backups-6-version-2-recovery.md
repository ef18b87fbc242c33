# backups-6: an earlier recovery beats a later one of a copy of v0.2.0

Found by the independent test of the restore procedure. The returning nodes replaced the catalog, and the later appends moved to archives.

## Cause

At cluster version 2 a recovery has no nonce, so its history ID is below that of any recovery with one.

## Partial fix

If every member answers and supports version 3, as in the documented restore of a cluster, the controller would raise the version a moment
later anyway. The survivor now commits three deltas at once: the recovery, the rise, and the recovery again with a nonce. The first
remains as the catalog that tells former nodes of v0.2.0 of their removal. The question delays a recovery at version 2 by up to 1.5 s.

## Why it is open

The absent members may still run v0.2.0, and the recovering node cannot know. Three designs were rejected without being built:

- A nonce at version 2. Nodes of v0.2.0 drop it and compute another history ID, so the two releases refuse each other's requests.
- A recovery that raises the cluster version. A former majority of v0.2.0 cannot decode that catalog, so it would never stop.
- A higher ID in the old format. Its upper half is the number of recoveries, so passing a nonce takes about 400 million of them.

## Test

`TestLaterRestoreOfAllCopiesAtClusterVersion2Wins` shows the fix. `TestLaterRecoveryOfACopyAtClusterVersion2Wins` is expected to fail.

## In v0.4.0

Fixed by the second design. Its objection has gone with [mixed clusters](cluster-version.md#rolling-upgrades-from-one-release): a former majority of
v0.2.0 still does not stop by itself, but no upgraded node talks to it. Every recovery has a nonce, and both tests pass.
