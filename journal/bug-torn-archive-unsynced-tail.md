# torn-archive: a torn tail made the export of an archive fail

Found by whole-cluster seed 1893, once. Reads of two archives failed with `frame checksum mismatch`, although no disk had damaged their files.

## Cause

The node had deleted two replicas and then lost power. By the code, the unlinks were not durable yet, so the files came back with torn, unsynced
tails. A recovery of the catalog archived them. The extent of a store without a checkpoint reached its last valid frame, and so included the torn ones.

Syncing a deleted replica's files, or their removal, was rejected: a node that loses its WAL leaves the same tail.

## Fix

The fix of [foreign-frames](bug-foreign-frames-inflated-end.md) covers a tear in the last segment. An unsynced tail can span several, so
the archive now trusts only the segments up to the last sealed one, which were durable. The store ends at the first invalid frame after them,
and `archive export --unverified` prints all later intact records. Damage up to that segment is still an error.

## Cost

Archiving reads all segments after the last sealed one, and copies the frames after a tear. No format changes.

## Test

`TestArchiveOfATornStoreReturnsEveryIntactRecord`.
