# durability-3: a catch-up overwrites the last intact copy of a record (open)

Found by the fixer of [durability-1](bug-durability-1-last-copy-in-an-import.md), in 20 of 20 runs in virtual time and in the one run on real
processes. A node loses its WAL and has a damaged frame in its last segment. A later record is damaged on both other replicas. After the
node's start, no file has that record.

## Cause

Without a checkpoint, a store ends at its first invalid frame or gap. The first import, or a source's trim, removed the later segments, and
the padding of an import overwrote the frame at which its source had stopped.

## Fix

A log that was opened without a checkpoint looks for [unlinked runs](bug-design-review-damaged-last-segment.md) before its first import or
trim. If it has any, it changes nothing until its sources have sent an intact copy of each frame up to their end, as for an
[unusable import](bug-procedures-6-inherited-store-without-front.md). Meanwhile it serves the runs to the sources' repairs, whose hash chains
prove the link. A run may be [foreign](bug-foreign-frames-inflated-end.md) and end beyond the log, so the check also ends at the leader's
end. A follower's end does not count, because it may be behind.

Opening the store up to its last run was rejected: a foreign run would then join the stream.

## Cost

Such a log reads its last segment once more, and fetches the range of its runs twice. That includes a new replica whose first snapshot a
power loss has torn.

## What remains

Applied entries overwrite runs without the check. That needs a leader whose WAL holds the whole log, usually for 10 s after the log's
creation. A complete catch-up rewrites the frames intact (`TestCatchUpByEntriesRewritesTheOnlyIntactCopy`). If a partition interrupts
it after a flush whose padding has overwritten the frame, the other replicas compact their WALs, and no segment has the record
(`TestInterruptedCatchUpByEntriesKeepsTheOnlyIntactCopy`, an expected failure).

Delaying the apply until the follower's WAL covers the runs could exhaust its credit, and would never end for a
foreign run.

## A fix that was undone (imports-1)

With 226e67a, a learner with an empty log and unlinked runs refused entries and pulled a snapshot, whose import has the check. The test above then passed.
The independent test of that fix damaged the same frame in all three stores of a new log, and removed a follower's WAL. Without the fix, the entries rewrote
the frame and the others were repaired from it. With it, no store could supply the snapshot, the WALs were compacted, and the record was lost.
That needs no interruption, so the old bug was not worse. Taking entries when no source can supply the snapshot was not tried.

## Tests

`TestOnlyIntactCopyAfterDamageInAnInheritedStoreIsKept`, `TestOnlyIntactCopyAfterAGapInAnInheritedStoreIsKept`,
`TestNewReplicaKeepsTheSegmentsAfterAGapUntilAPeerSendsFrames` and `TestUnlinkedFramesAreReleasedOnceSourcesReachTheLeadersEnd`.
