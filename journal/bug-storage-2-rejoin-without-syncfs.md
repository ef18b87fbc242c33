# storage-2: outside ext4 and XFS, a node with a corrupt WAL never starts

Found by the independent test of storage. Every start on Btrfs or overlayfs ended with "unsupported operation".

## Cause

Inheriting the store required `syncfs`.

## Fix

Where that is unsupported, each file and directory is synced.

## Cost

One fsync per store file, once per rejoin.

## Tests

`TestStoreIsInheritedDurablyWithoutSyncAll`. It fails on 73651c4. The original script holds, with and without its trigger (one run
each).
