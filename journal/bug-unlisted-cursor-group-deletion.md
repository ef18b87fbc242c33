# unlisted-cursor: a group's listing and deletion miss a cursor from `weir cursor set` (open)

- **Found by** the independent check of Kafka clients' histories: DeleteGroups succeeded, and a new consumer then started at the cursor instead of the earliest offset.
- **Cause:** both use the topics in which the group has committed. OffsetFetch for a named topic reads any cursor with the group's name.
- **Rejected, not built:** searching all logs. One unavailable log would fail every listing, and a group's deletion would remove the cursors of Go consumers that
  share its name in unrelated logs. Ignoring such a cursor in OffsetFetch would make a consumer skip records that an operator has told it to read.
- **Test:** `TestGroupDeletionRemovesACursorThatNoCommitCreated`, an expected failure.
