# Damage in the last segment ended a store without a WAL

Found by the design review, by reading. `log recover` dropped the records after the damage, even if another replica could repair it.

## Cause

Without a checkpoint, the first invalid frame of the last segment counted as a torn write.

## Fix

Inspection continues at the next position in the block index, or after a frame whose header continues the stream. If a valid frame
follows, the invalid one is damage: the recovery repairs it, or needs `--from` and reports its offset.

A destroyed header in the last 4 MiB, which have no index yet, still ends the store. A search for the next valid checksum was
rejected: it can find a frame inside a record, or another log's frame in a reused file.

## Cost

Inspection reads the last segment twice. A torn write with a valid frame after it counts as damage once the WAL is lost.

## Tests

`TestRecoveryDoesNotEndAnInheritedStoreAtDamageInItsLastSegment`, `TestRecoveryRepairsTheLastSegmentOfAnInheritedStore`.
`TestRecoveryCountsTheRecordsAfterAnUnindexedDamagedHeader` is expected to fail.
