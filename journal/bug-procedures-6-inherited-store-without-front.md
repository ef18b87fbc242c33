# procedures-6: a replica on an inherited store without its first segment never catches up

Found by the independent test of the operator's tools. Every snapshot failed with "imported bytes do not cover the snapshot".

## Cause

A transfer resumes at the store's end, so nothing supplied the records before the store's start.

## Fix

An install that lacks the first retained records discards the unapplied frames, once its source has applied at least as many.

That first fix compared only the lengths. A review showed that it discarded the last intact copy of a frame that was damaged on the other
replicas, and damaged imports were discarded in the same way. The receiver now first fetches and verifies every frame that it will need.

## Cost

The replica fetches the whole log twice.

## Tests

`TestNewReplicaCatchesUpOnAStoreWithoutItsFirstSegment`, `TestIncompleteInheritedStoreStaysWhileItHasTheOnlyIntactCopy`.
