# operator-10: `weir verify` accepts missing segments

Found by the independent test of the operator's tools. Two replicas had no segment on disk.

## Cause

A cached descriptor kept reading the unlinked file.

## Fix

Verification checks the path.

## Cost

A lookup of each segment.

## Tests

`TestComputeHashFindsAnUnlinkedSegment`.
