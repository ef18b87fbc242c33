# An unfinished deletion deleted later offsets (groups-2, groups-3)

**Found by** the independent test of Kafka groups, as two regressions of [an unreleased fix](bug-kafka-groups-9-refused-deletion.md).

**Symptom.** DeleteGroups failed while a partition was down. A later OffsetFetch deleted offsets that had been acknowledged in between: from
`weir cursor set` (groups-2), or, at cluster version 2, from a commit at another coordinator (groups-3).

**Cause.** The request that finished a deletion deleted whatever the cursors held. A native update does not pass the coordinator. Below cluster
version 3 the decision was in one coordinator's memory, and another's commit wrote nothing that made it reload.

**Fix.** A deletion reads every cursor first, so an unavailable partition fails it with nothing decided. The decision holds those offsets. A cursor
is read again after its fencing token is issued, and kept if it has another offset. A decision that is not stored is dropped when its request ends.

**Cost.** Two reads per cursor. If a fault interrupts a stored deletion, a `weir cursor set` to the very offset that it read is still deleted,
since a cursor has no version.

**Tests.** `TestUnstoredDeletionEndsWithItsRequest`, `TestUnfinishedDeletionKeepsALaterCursor`, `TestDeletionKeepsACursorThatIsSetBeforeAnyOfItsWrites`
and `TestDeletionInAnUnavailablePartitionDecidesNothing`.
