# space-2: intact records after unrepaired damage are unreadable

The [masked format](foreign-content.md) has since removed the cause. This file describes the heuristics before it.

The test of trims saw 1 to 3 intact records that were neither readable nor archived after `log recover --from` had accepted damage in an
earlier segment.

## Cause

A read scans from the previous block start of the index, and failed at a damaged frame on its way.

## Fix

A read by offset, time or key searches for the next run of frames, and uses it only if its hash chain reaches the next indexed position or
the segment's end. That excludes frames inside a record or of another stream. A query whose answer could lie in the damaged frames still fails.
The timestamp before such a run is unknown, so replication and read hints never get that position: it would look like a diverged history.

The chain also passes a damaged frame whose header still names the hashes on both sides. So records between several damaged frames
are readable, unless a header is destroyed both before and after them.

An earlier version of this entry said that the search ends at a sector that returns `EIO`. That was a misreading: such a block reads as
zeros. With one failing sector under ext4 and XFS, a node lost only the 3 of 600 records that overlapped its 4 KiB block.

## What stays open

Frames between two destroyed headers of one block reach no known position, and cannot be told from [foreign frames](bug-foreign-frames-inflated-end.md).
Serving them could give a wrong answer.

## Cost

A read that begins in a damaged block scans the rest of that block, or of the segment if its index is lost too. No format changes.

## Tests

`TestIntactRecordAfterDamageInItsIndexBlockIsReadable`, `TestOnlyQueriesThatDependOnADamagedFrameFail`,
`TestIntactRecordsAroundAnUnreadableSectorAreReadable`, `TestIntactRecordsAreReadableAroundDamagedFramesWithIntactHeaders`,
`TestIntactHeaderOfAnotherStreamLinksNoFrame` and
`TestFramesOfAnotherStreamAfterDamageAreNotServed`. `TestIntactRecordBetweenTwoDamagedFramesIsReadable` is expected to fail.
