# wal-1: a torn write during recovery hides a damaged last write

Found by `TestUncertainLastWriteOpensOnAFullDiskWithoutSpares`, when a new file changed its random draws. With 1,500 seeds instead
of 50, it fails on 73651c4 too. It was not shown on real processes.

## Cause

On a full disk, the record of a loss overwrites the damaged frame. If a power loss tore that write, the new frame was provably
incomplete, so the next start reported no loss at all.

## Fix

The end marker first moves beyond the frame's start, which makes any invalid frame there uncertain.

## Cost

None: the marker was already written at that point.

## Tests

`TestTornReplacementOfAnUncertainWriteKeepsTheLoss`. It fails on 73651c4.
