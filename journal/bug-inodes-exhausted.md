# inodes-exhausted: the status does not name a disk without free inodes (open)

- **Found by** an independent test, inodes_exhausted. With no free inode on any node, `weir log create` succeeded, appends to the log failed, and `weir status` named no disk. Appends resumed once inodes were free.
- **Cause:** the check of the free space counts only bytes.
- **Fix to try:** treat a disk as full if it has few free inodes.
- **Expected failure:** `TestStatusNamesADiskWithoutFreeInodes`.
