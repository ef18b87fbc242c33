# callers-4: `SetCursor` after `Close` stores an offset in a recreated log

- **Found by** the independent test of the fixes to the clients: a consumer processed 30 records of a batch of 50, closed its reader and
  stored 30. The log had been recreated, and its first 30 records were skipped.
- **Cause:** of a closed reader the client kept only the end of its last batch, and nothing once `Next` had reported the deletion.
- **Fix:** a closed or replaced reader leaves its log's ID, as a `Read` does, for offsets that have no other source.
- **Cost:** the first `SetCursor` with such an offset after a recreation gets `ErrNotFound`, even if it is meant for the new log.
- **Limit:** once the client had read from the new log, an offset from the middle of a closed reader's batch counted as the new log's. See [callers-5](bug-callers-5-shared-offset.md).
- **Test:** `TestSetCursorChecksAClosedOrReplacedReader`.
