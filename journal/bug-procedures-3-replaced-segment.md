# procedures-3: `weir verify` accepts a segment that was replaced

Found by the independent test of the operator's tools, against the fix of operator-10. A segment's path got a new, empty file while
the node ran, and `weir verify` passed.

## Cause

Verification checked only that the path exists, and then read the handle that was already open.

## Fix

A handle remembers its inode, and verification drops it if the path has another. Dropping it always was rejected: only an open
handle is sure to report an earlier write's error.

## Cost

One `stat` for each file that the store opens.

## Tests

`TestComputeHashFindsAReplacedSegment`.
