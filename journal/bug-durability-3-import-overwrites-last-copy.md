# durability-3: a catch-up overwrites the last intact copy of a record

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

## The catch-up by entries

Applied entries overwrote runs without that check. That needs a leader whose WAL holds the whole log, usually for 10 s after the log's
creation. A complete catch-up rewrites the frames intact. If a partition interrupted it after a flush whose padding had overwritten
the frame, the other replicas compacted their WALs, and no segment had the record.

A learner with an empty log and unlinked runs now refuses all appends, and pulls a snapshot, whose import has the check. Its target is
the commit index of a leader that has committed in its term, so that no source can end before the runs. The leader needs no change, so it may be of
v0.2.0. A voter takes entries as before, because the leader may commit nothing without it. A node that has lost its WAL always joins as a learner.

Rejected without an implementation:

- Delaying the apply until the follower's WAL covers the runs could exhaust its credit, and would never end for a foreign run.
- Keeping the file's content in place of the padding would not save later segments, and a restart with a checkpoint would forget the runs.

It costs such a learner the transfer of a snapshot. If a frame is damaged in the stores of all replicas, the learner now waits, as it did
after a compaction, although the leader's WAL still has that record for some seconds.

## Tests

`TestOnlyIntactCopyAfterDamageInAnInheritedStoreIsKept`, `TestOnlyIntactCopyAfterAGapInAnInheritedStoreIsKept`,
`TestNewReplicaKeepsTheSegmentsAfterAGapUntilAPeerSendsFrames` and `TestUnlinkedFramesAreReleasedOnceSourcesReachTheLeadersEnd`.
For entries, `TestInterruptedCatchUpByEntriesKeepsTheOnlyIntactCopy`, `TestLearnerThatNeedsAFirstSnapshotTakesNoEntryBeforeIt` and
`TestFirstSnapshotDependsOnTheLeadersState`.
