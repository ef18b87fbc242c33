# frames-1: another log's first block is served, and never repaired

The [masked format](foreign-content.md) has since removed the cause. This file describes the heuristics before it.

Found by the independent test of the storage fixes. The first 4 KiB of a log held those of another log, as after a misdirected write.
Reads returned the other log's records, and two intact replicas repaired nothing. The bug is fixed except for stores with neither a stored hash nor a peer.

## Cause

Every stream begins at the zero position, so the first frames of any log verify in any other. The repair began at the first invalid
frame, at a position of the foreign hash chain, which no peer has.

## Fix

A store remembers the hash of its first frame, and every read at the zero position compares it. The chain then covers the later frames.
From cluster version 3, a checkpoint keeps that hash in store state version 3, while the first segment is retained. Frames, snapshots and digests are unchanged.

Without a stored hash, a scrub adopts that of a first frame whose chain reaches the end of its index block. If a peer answers that a
damaged position of the first segment diverges, the repair is tried from the zero position. It still writes only frames that connect to local ones.

## Rejected without an implementation

- An index block for the first frame. It needs no new format, but costs each new log another file and its sync.
- Writing the hash below cluster version 3, which would prevent a node's downgrade to v0.2.0.

## Stores without a stored hash

The hash is unknown in an archive, in a store whose WAL is lost, and in a store whose checkpoint was written below cluster version 3.
The first read, lookup, seek by time or export there now follows the chain to the end of the first index block, through the intact headers
of damaged frames, and adopts the hash. If the chain breaks, a replica refuses those frames until a repair has been tried, and an archive
returns them only with `--unverified`. So does an archive without a WAL if later frames contradict their offsets.

## Failed attempt

Refusing such frames for good failed `TestIntactRecordsAroundAnUnreadableSectorAreReadable` and two lookup tests. A foreign block looks like
intact records before a destroyed header, so a sole replica lost up to 256 KiB of readable records to the likelier fault.

## What remains

A replica without a stored hash serves the frames once their repair has failed. A store without a WAL ends at the break, and takes the hash from
its own file, so its archive and a recovery without another copy accept the frames. The archive's export still reports a gap or an unreadable
tail if the log had a second block. Two logs whose first appends are equal, including the timestamp, also have equal hashes.

## A replica that has its records only in its WAL (remnant-2, open)

An independent test showed, in 2 of 2 runs, that such a replica exports nothing to compare. The recovery of a store without a WAL then served 76 foreign records,
as if no other replica were left. No fix was tried.

## Cost

8 bytes in a checkpoint, and one comparison for each read. Without a stored hash, the first read of a log's first 256 KiB scans them.

## Tests

`TestForeignFirstBlockIsRefusedAndRepaired`, `TestCheckpointRestoresAForeignOnlyBlock`, `TestForeignFirstBlockIsRepairedWithoutAStoredHash`,
`TestScrubRecoversTheFirstFrameHash` and `TestRepairFromTheZeroPositionTakesNoOtherHistory`.
Without a stored hash: `TestForeignFirstBlockIsRefusedWithoutAStoredHash`, `TestArchiveReturnsAForeignFirstBlockOnlyAsUnverified` and
`TestFirstRecordsBeforeUnrepairableDamageAreServedWithoutAStoredHash`. `TestScrubWithADivergedSourceEndsWithoutAStoredHash` found no endless restart of a scrub.
`TestUnrepairableForeignFirstBlockIsRefusedWithoutAStoredHash` and `TestForeignFirstBlockIsRefusedWithoutAWAL` are expected to fail.
