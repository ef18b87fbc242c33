# ledger-2: the parents of a new data directory are not durable

Found by the independent history check. With `--data-dir` below a directory that did not exist, `weir fault power-loss` erased every
node. ext4 and XFS commit their journals in order, so a real loss was unlikely there.

## Cause

The node created all missing parents, and synced only the last.

## Fix

It creates a missing data directory with `vfs.CreateDirectory`, which syncs each.

## Cost

An fsync for each created directory.

## Tests

`TestCreatedParentsSurviveAPowerLoss`.
