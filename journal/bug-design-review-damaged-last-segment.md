# Damage in the last segment ended a store without a WAL

Found by the design review, by reading. `log recover` dropped the records after the damage, even if another replica could repair it.

## Cause

Without a checkpoint, the first invalid frame of the last segment counted as a torn write.

## Fix

Inspection continues at the next position in the block index, or after a frame whose header continues the stream. If a valid frame
follows, the invalid one is damage: the recovery repairs it, or needs `--from` and reports its offset.

The last 4 MiB have no index yet. There, a damaged header is rebuilt from its neighbours, and the next valid frame counts if it
names the resulting hash.

Damage to both the header and the content or timestamp, such as a lost sector, still ends the store, because no hash links the two sides.
The next valid checksum alone can be that of a frame inside a record, or of another log in a reused file, even at the same offset
(`TestFrameOfAFormerUseOrInsideARecordIsNoSuccessor`). Telling them apart needs a new frame format with a secret seed per store.

## Cost

Inspection reads the last segment twice. A torn write with a valid frame after it counts as damage once the WAL is lost.

## Tests

`TestRecoveryDoesNotEndAnInheritedStoreAtDamageInItsLastSegment`, `TestRecoveryRepairsTheLastSegmentOfAnInheritedStore`,
`TestRecoveryCountsTheRecordsAfterAnUnindexedDamagedHeader`, `TestSuccessorIsFoundAfterAnyBitFlipInAHeader`.
`TestRecoveryCountsTheRecordsAfterAnUnindexedDestroyedFrame` is expected to fail.
