# clients-4: a second reader hides a deletion from `SetCursor`

- **Found by** the independent test of the clients: a deleted log's offset became the new log's cursor. Its lead that a forced recovery is hidden likewise was true too.
- **Cause:** the client remembered only the newest reader of a name.
- **Fix:** it tracks all open readers, and checks the update against the one at that offset, or else the oldest (`client/origins.go`).
- **Cost:** while a reader of the deleted log stays open, an offset in the middle of a new reader's batch is refused too.
- **Tests:** `TestSetCursorChecksTheReaderThatSuppliedItsOffset`, `TestSecondReaderDoesNotHideTheRecoveryFromSetCursor`.
