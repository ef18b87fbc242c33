# frames-1: another log's first block is served, and never repaired (open)

Found by the independent test of the storage fixes. The first 4 KiB of a log held those of another log, as after a misdirected write.
Reads returned the other log's records, and two intact replicas repaired nothing. The bug is fixed except for stores without a stored hash.

## Cause

Every stream begins at the zero position, so the first frames of any log verify in any other. The repair began at the first invalid
frame, at a position of the foreign hash chain, which no peer has.

## Fix

A store remembers the hash of its first frame, and every read at the zero position compares it. The chain then covers the later frames.
From cluster version 3, a checkpoint keeps that hash in store state version 3, while the first segment is retained. Frames, snapshots and digests are unchanged.

Without a stored hash, a scrub adopts that of a first frame whose chain reaches the end of its index block. If a peer answers that a
damaged position of the first segment diverges, the repair is tried from the zero position. It still writes only frames that connect to local ones.

## Rejected without an implementation

- Serving first frames only once they link to an indexed position. A foreign block looks like intact records before ordinary damage,
  so a sole replica would lose up to 256 KiB of readable records.
- An index block for the first frame. It needs no new format, but costs each new log another file and its sync.
- Writing the hash below cluster version 3, which would prevent a node's downgrade to v0.2.0.

## What remains

The hash is unknown in an archive, in a store whose WAL is lost, and in a store whose checkpoint was written below cluster version 3,
until a scrub. A scrub runs an hour after the start, and a later checkpoint stores its result. Two logs whose first
appends are equal, including the timestamp, also have equal hashes.

## Cost

8 bytes in a checkpoint, and one comparison for each read.

## Tests

`TestForeignFirstBlockIsRefusedAndRepaired`, `TestCheckpointRestoresAForeignOnlyBlock`, `TestForeignFirstBlockIsRepairedWithoutAStoredHash`,
`TestScrubRecoversTheFirstFrameHash` and `TestRepairFromTheZeroPositionTakesNoOtherHistory`.
`TestForeignFirstBlockIsRefusedWithoutAStoredHash` is expected to fail.
