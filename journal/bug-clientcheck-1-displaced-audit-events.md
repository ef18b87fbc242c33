# clientcheck-1: deletions of absent logs erased the events of real deletions

**Found by** an independent test, clientcheck-1. It came with the `Started` lines of [audit-gaps](bug-audit-gaps.md), and is in no release.
**Symptom.** After 12,000 deletions of absent logs, no node listed an earlier real deletion.
**Cause.** A call that is refused or has no effect leaves a tombstone for its `Started` line in the files of its first kind. A rotation counted those toward the 2 MiB that it keeps.
**Fix.** Tombstones have 256 KiB of their own. They are not dropped at once, because a holder that has missed a result would then list `Started` for good.
**Cost.** Up to 256 KiB for each previous file. A holder that is down for more tombstones than that keeps `Started` for the calls that were in progress when it stopped.
**Test.** `TestCallsWithoutEffectDisplaceNoDestructiveEvent`.
