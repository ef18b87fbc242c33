# A refused DeleteGroups had deleted the offsets

**Found by** the independent test of Kafka groups and topics.

**Symptom.** A consumer joined during DeleteGroups, which answered `NON_EMPTY_GROUP` after deleting every offset.

**Cause.** Nothing kept members out between the check and the deletion of the cursors. OffsetDelete had the same gap.

**Fix.** Both reserve the group, and joins and commits get a retriable error meanwhile. The reservation is not stored. After a
timeout or a change of coordinator, the retry can still be refused although the first attempt deleted offsets.

**Test.** `TestJoinCannotInterruptADeletion`. `TestDeletionIsAtomicAcrossAChangeOfCoordinator` is an expected failure for the rest.
