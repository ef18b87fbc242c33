# durability-3: a catch-up overwrites the last intact copy of a record

Found during the fix of [durability-1](bug-durability-1-last-copy-in-an-import.md), in 20 of 20 runs in virtual time and in the one run on real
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
the frame, the other replicas compacted their WALs, and no segment had the record. The first applied frame also removed all segments after
a gap, and a restart from any checkpoint ended the check of imports.

## A fix that was undone (imports-1)

With 226e67a, a learner with an empty log and unlinked runs refused entries and pulled a snapshot, whose import has the check. The test above then passed.
The independent test of that fix damaged the same frame in all three stores of a new log, and removed a follower's WAL. Without the fix, the entries rewrote
the frame and the others were repaired from it. With it, no store could supply the snapshot, the WALs were compacted, and the record was lost.
That needs no interruption, so the old bug was not worse.

## Fix for entries

The replica takes entries as before. Before its applied index first advances, by entries or by a snapshot that needed no import, it copies
each unlinked run to a file `store/*.run`. Such a file has ordinary frames and belongs to no store, so a foreign run cannot join the stream.
It serves the repairs of other replicas, whose hash chains prove the link, and survives restarts. It is removed once a checkpoint covers its
end, or with its log. A forced recovery or deletion copies its records to the archive.
On real processes, a kill after the first flush lost the record without this fix, and not with it, also among peers of v0.2.0.

Rejected without an implementation:

- Taking entries only when no source can supply the snapshot would race with the leader's compaction, and would then overwrite the runs as before.
- An archive in place of the copy would serve no repair. After a torn write in a new log, it would also raise `archived-records` and block a decommissioning.
- Delaying the apply until the follower's WAL covers the runs could exhaust its credit, and would never end for a foreign run.
- Keeping the file's content in place of the padding would not save later segments, and a restart with a checkpoint would forget the runs.

A replica that starts with files and without a checkpoint reads its last segment once more, and writes and syncs each run. On a full disk
it applies nothing until the copies fit or a committed trim expires the runs. The copy of a foreign run stays until the log grows beyond it.

## Tests

`TestOnlyIntactCopyAfterDamageInAnInheritedStoreIsKept`, `TestOnlyIntactCopyAfterAGapInAnInheritedStoreIsKept`,
`TestNewReplicaKeepsTheSegmentsAfterAGapUntilAPeerSendsFrames` and `TestUnlinkedFramesAreReleasedOnceSourcesReachTheLeadersEnd`.
For entries: `TestInterruptedCatchUpByEntriesKeepsTheOnlyIntactCopy`, `TestRestartAfterAnInterruptedCatchUpKeepsTheOnlyIntactCopy`
and those in `internal/storage/engine/run_copies_test.go`. `TestCatchUpByEntriesRewritesAFrameThatIsDamagedInEveryStore` is the case of imports-1.
