# storage-6: on Btrfs, a full disk ends every node (partly open)

Found by the independent test of storage. Another program filled the disks, and the nodes exited with "no space left on device".

## Cause

The WAL assumed that an overwrite of an allocated block needs no space, which is false with copy-on-write.

## Fix

New WAL files get `FS_NOCOW_FL` on Btrfs. An overwrite that still finds no space is repeated: in a file of an earlier release, after
a snapshot, or on ZFS.

An fsync that fails for lack of space still ends the node. This was found by reading, and shown only with an injected error. The kernel may
have dropped the data or its block mapping, so a later fsync proves nothing, and no documentation says that a repeated write restores both. A store
has also released its buffer by then. Only the recovery at a start rebuilds from what is on the disk, so no fix was built.

The same review found that the store could repeat a failed fsync as if nothing had been lost. A trim of an import ignored the failure of a
directory sync, and a checkpoint could sync a file or the directory between another caller's failure and the engine's stop. The first
failure is now returned to every later caller. The WAL's allocator still repeats a directory sync that lacked space, for a new file.

The same report noted that free space was counted in units of `f_bsize`. It is now `f_frsize`.

## Cost

Btrfs keeps no checksums of the WAL, which has its own. While an overwrite waits, the node behaves as with a hung disk.

## Tests

`TestOverwriteThatNeedsSpaceWaitsForIt`, `TestSyncAfterAFailedSyncFails` and `TestFreeBytesCountsFragments`. The attribute has no test, because CI has no Btrfs.
`TestWritesResumeAfterAnFsyncWithoutSpace` is expected to fail.
