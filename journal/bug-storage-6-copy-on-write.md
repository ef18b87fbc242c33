# storage-6: on Btrfs, a full disk ends every node

Found by the independent test of storage. Another program filled the disks, and the nodes exited with "no space left on device".

## Cause

The WAL assumed that an overwrite of an allocated block needs no space, which is false with copy-on-write.

## Fix

New WAL files get `FS_NOCOW_FL` on Btrfs. An overwrite that still finds no space is repeated: in a file of an earlier release, after
a snapshot, or on ZFS. A failed fsync stays fatal, because the kernel may have dropped its data.

The same report noted that free space was counted in units of `f_bsize`. It is now `f_frsize`.

## Cost

Btrfs keeps no checksums of the WAL, which has its own. While an overwrite waits, the node behaves as with a hung disk.

## Tests

`TestOverwriteThatNeedsSpaceWaitsForIt` and `TestFreeBytesCountsFragments`. The attribute has no test, because CI has no Btrfs.
