# Damage in the last segment ended a store without a WAL

Found by the design review, by reading. `log recover` dropped the records after the damage, even if another replica could repair it.

## Cause

Without a checkpoint, the first invalid frame of the last segment counted as a torn write.

## Failed attempts

The first fixes continued only where the block index, an intact header or a rebuilt one linked a later frame to the stream. A lost sector
in the last 4 MiB, which have no index, leaves no such link. They also only reported damage: once `--from` had accepted it, the log's
next appends overwrote the intact frames.

A valid checksum alone can be that of a frame inside a record, or of another log in a file that v0.2.0 reused. A frame format with a
secret seed, or an end marker after each flush, would tell them apart. Neither was built, because they do nothing for stored data.

## Fix

The frames need no proof if the log never serves them. Inspection searches the rest of the file for valid frames whose offset and timestamp
can follow the stream. If there is one, the invalid frame is damage. A repair from another replica proves the link by its hash chain.
Otherwise the recovery needs `--from`, reports the damaged offset, and copies each later run of frames to an archive before the log
continues from the damage. The archive of a store that is not the survivor gets the same copies, so `archive export --from` reaches them.

## Cost

A recovery reads the last segment of its survivor once more, and fails if the copy does not fit on the disk. A torn write with a valid frame
after it counts as damage once the WAL is lost. So does one before a [foreign frame](bug-foreign-frames-inflated-end.md) with a fitting offset
and timestamp. An archive with gaps counts their offsets as records.

## Tests

`TestRecoveryDoesNotEndAnInheritedStoreAtDamageInItsLastSegment`, `TestRecoveryRepairsTheLastSegmentOfAnInheritedStore`,
`TestRecoveryCountsTheRecordsAfterAnUnindexedDestroyedFrame`, `TestRecoveryArchivesTheRecordsAfterDestroyedFrames`,
`TestRecoveryRepairsDestroyedFramesOfAnInheritedStore`, `TestArchiveOfAnInheritedStoreHasTheRecordsAfterDestroyedFrames` and
`TestFrameOfAFormerUseOrInsideARecordNeverJoinsTheStream`.
