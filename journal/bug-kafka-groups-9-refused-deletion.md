# A refused DeleteGroups had deleted the offsets

**Found by** the independent test of Kafka groups and topics.

**Symptom.** A consumer joined during DeleteGroups, which answered `NON_EMPTY_GROUP` after deleting every offset.

**Cause.** Nothing kept members out between the check and the deletion of the cursors. OffsetDelete had the same gap.

**First attempt.** Both requests reserved the group in memory. After a timeout or a change of coordinator, some offsets could be gone for good
while the retry was refused.

**Fix.** The coordinator stores the decision, with the IDs of the logs, before it deletes a cursor. Any commit or fetch of offsets in that topic
first finishes the deletion, so joins need not wait. As in Kafka, a retry can get `NON_EMPTY_GROUP` after an attempt with an unknown outcome has
taken effect. That attempt then precedes the join, and has deleted every offset.

**Cost.** One more append to the group log, in format 2. Below cluster version 3 the decision stays in memory, until its request ends. A partition that becomes
unavailable during a deletion keeps the group from committing in that topic. See also [the regressions of this fix](bug-groups-2-unfinished-deletion.md).

**Tests.** `TestJoinCannotInterruptADeletion`, `TestDeletionIsAtomicAcrossAChangeOfCoordinator` and `TestDeletionThatWasNotStoredKeepsTheOffset`.
