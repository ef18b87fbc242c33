# procedures-6: a replica on an inherited store without its first segment never catches up

Found by the independent test of the operator's tools. Every snapshot failed with "imported bytes do not cover the snapshot".

## Cause

A transfer resumes at the store's end, so nothing supplied the records before the store's start.

## Fix

An install that lacks the first retained records discards the unapplied frames, once its source has applied at least as many.

## Cost

The replica copies the whole log.

## Tests

`TestNewReplicaCatchesUpOnAStoreWithoutItsFirstSegment`.
