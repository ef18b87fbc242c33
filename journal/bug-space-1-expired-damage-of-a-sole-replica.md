# space-1: damage in expired records blocks the move of a sole replica

Suspected during another fix, and shown by `TestSoleReplicaWithDamagedExpiredRecordsMoves`: the move never ended.

A snapshot begins at the start of a segment, which may precede the first retained record. A scrub removed damaged, expired frames only
up to the start of another replica. It now also removes them up to the next intact block of its own index, if no retained record precedes
that. The cost is one copy of the rest of the segment. Damage in the block of the first retained record still counts as retained.

A second suspicion was wrong: a leader with a full disk trims although it cannot save a finished move, because it compares its voters with
the catalog in memory (`TestLeaderThatCannotSaveAFinishedMoveTrims`).
