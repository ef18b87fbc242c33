# durability-1: the last intact copy in an unusable import is never used for a repair (open)

Found by the independent durability test, in 4 of 4 runs on real processes. One node loses its WAL and its first segment, and a record of
the second segment is damaged on both other replicas. The record stays on the first node, but a read of it times out, that node's
recovery makes no progress (observed for about 45 s), and `log recover` refuses.

## Cause

From reading the code: the node's remaining frames are an import that it cannot install, because the first records are missing.
`discardReplaceableImport` [keeps that import](bug-procedures-6-inherited-store-without-front.md) until a source has sent an intact copy
of each frame. The sources cannot repair themselves from it, because `Engine.Export` serves only the applied view.

## Why it is open

No fix has been tried. A repair's single-chunk request could also be served from unapplied imported frames. However,
`discardReplaceableImport` sends the same request and must not count such a copy, or two nodes could both discard theirs.

## Test

`TestOnlyIntactCopyInAnUnusableImportRepairsTheOtherReplicas` is expected to fail. Its assertions hold if the node keeps its first
segment, or if one other replica is intact.
