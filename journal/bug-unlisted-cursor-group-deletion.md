# unlisted-cursor: a group's listing and deletion miss a cursor from `weir cursor set`

- **Found by** the independent check of Kafka clients' histories: DeleteGroups succeeded, and a new consumer then started at the cursor instead of the earliest offset.
- **Cause:** both use the topics in which the group has committed. OffsetFetch for a named topic reads any cursor with the group's name.

So a cursor was the group's offset for one request and not for the others. The fix gives them one definition.

| Option | Result | |
|---|---|---|
| Every cursor with the name belongs to the group; search all logs | One unavailable log fails every listing and deletion. A deletion removes the cursors of Go consumers that share the name in unrelated logs. | Not built |
| The same, with an index that `SetCursor` maintains | Native consumers depend on the group logs, existing cursors are not indexed, and the deletion is as harmful | Not built |
| Only commits count; OffsetFetch ignores other cursors | A consumer skips records that an operator has told it to read | Not built |
| A cursor joins the group when OffsetFetch first returns it | The topic is stored before the response, so the listing and the deletion cover every offset that a client has received | Chosen |

- The first design added the topic to those of the commits. Members need rights on all of these, and lag exporters fetch every topic for every group, so a
  monitor's request could have locked a group out. Fetched topics have their own list, on which only a deletion needs rights.
- A client that lacks the right `cursor` on the topic adds nothing.
- **What remains, by that definition:** a cursor in a topic that the group has neither fetched nor committed is not yet its offset. A deletion keeps it, and the
  group's next consumer of that topic starts there. Deleting a group log forgets the group's topics, with the same effect on committed offsets. The deletion then reports success
  from partial knowledge, so it stays a known issue (`TestGroupDeletionRemovesACursorThatWasNeverFetched`).
- **Tests:** `TestGroupDeletionRemovesACursorThatNoCommitCreated`, `TestLaterCoordinatorListsAFetchedCursor` and `TestOnlyADeletionNeedsRightsOnAFetchedCursor`.
- **Weighed again, not built:** the survey of `weir usage --consumer` finds a name's cursors without an index. But it visits every log for each listing, which lag exporters request for every group, and
  it returns at most 1,000 cursors. A deletion that used it would still remove the cursors of other consumers with that name.
