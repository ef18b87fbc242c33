# An unfinished deletion deleted later offsets (groups-2, groups-3)

**Found by** the independent test of Kafka groups, as two regressions of [an unreleased fix](bug-kafka-groups-9-refused-deletion.md).

**Symptom.** DeleteGroups failed while a partition was down. A later OffsetFetch deleted offsets that had been acknowledged in between: from
`weir cursor set` (groups-2), or, at cluster version 2, from a commit at another coordinator (groups-3).

**Cause.** The request that finished a deletion deleted whatever the cursors held. A native update does not pass the coordinator. Below cluster
version 3 the decision was in one coordinator's memory, and another's commit wrote nothing that made it reload.

**Fix.** A deletion reads every cursor first, so an unavailable partition fails it with nothing decided. The decision holds those offsets. A cursor
is read again after its fencing token is issued, and kept if it has another offset. A decision that is not stored is dropped when its request ends.

**Second fix.** That still deleted a cursor that was set to the very offset that the deletion had read. A cursor now has a revision, the index of the entry
that last set it, and the deletion compares that too. From cluster version 3, the leader flags each update (payload version 3), so all replicas begin to keep
revisions at the same entry (state version 3). The fencing token could not serve: a change of leader replaces it, and that is the usual interruption.

**Cost.** Two reads per cursor, and 32 more bytes of memory for each. A leader that has not yet learned of cluster version 3 sets no revision, so for that
moment of an upgrade only offsets are compared.

**Tests.** `TestUnfinishedDeletionKeepsALaterCursor`, `TestDeletionKeepsACursorThatIsSetBeforeAnyOfItsWrites`,
`TestDeletionInAnUnavailablePartitionDecidesNothing`, `TestUnfinishedDeletionKeepsACursorThatIsSetToTheSameOffset`,
`TestCursorRevisionChangesWithEachUpdateAndSurvivesARestore` and `TestCursorRevisionChangesOnlyWithAnUpdate`.
