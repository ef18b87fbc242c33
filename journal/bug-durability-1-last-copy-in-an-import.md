# durability-1: the last intact copy in an unusable import is never used for a repair

Found by the independent durability test, in 4 of 4 runs on real processes. One node loses its WAL and its first segment, and a record of
the second segment is damaged on both other replicas. The record stays on the first node, but a read of it times out, that node's
recovery makes no progress (observed for about 45 s), and `log recover` refuses.

## Cause

The node's remaining frames are an import that it cannot install, because the first records are missing.
`discardReplaceableImport` [keeps that import](bug-procedures-6-inherited-store-without-front.md) until a source has sent an intact copy
of each frame. The sources could not repair themselves from it, because `Engine.Export` serves only the applied view.

## Fix

A source that has not applied the frame of a repair's request looks for it in its imports, as it already did in the stores of a log
that is not open. Such frames may be of another history, but a repair writes only those whose hash chain reaches its own next frame.

`discardReplaceableImport` must not count such a copy, or two nodes could both discard theirs. Its requests now have a `TargetIndex`,
which single-chunk requests did not use, and get only the applied frames of an open log. They make a damaged source repair itself,
after which the import is replaceable.

## Cost

None in normal operation. The request's layout is unchanged. A node of v0.2.0 serves no unapplied frames.

## Tests

`TestOnlyIntactCopyInAnUnusableImportRepairsTheOtherReplicas` and `TestUnappliedFramesServeARepairButReplaceNoImport`.
`TestIncompleteInheritedStoreStaysWhileItHasTheOnlyIntactCopy` now also fails the writes of the repair. Otherwise its second bit flip,
which is to undo the damage, would damage the repaired frames.
