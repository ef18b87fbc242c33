# clients-5: `weir read` continues in another log of the same name

- **Found by** the independent test of the clients: it printed 1,044 records of a deleted log, and the rest from its successor.
- **Cause:** an offset carried no log ID. The same held for paging with `Read` or `LookupKeyBefore`, and for a reader from `GetCursor`.
- **Fix:** the client remembers the log of the last 16 offsets that it returned for a name, and sends its ID when one comes back.
  `GetCursorResponse` and `LookupKeyRequest` have a `log_id`.
- **Rejected:** a new position type, which would leave existing programs unprotected. Binding every offset to the log that was read
  last, which would call a recreated log absent for an offset from an append.
- **Cost:** an offset of the new log that equals a remembered one gets `ErrNotFound` once.
- **Tests:** `TestReadCommandDoesNotContinueInRecreatedLog`, `TestReturnedOffsetDoesNotContinueInRecreatedLog`, `TestKeyLookupDoesNotContinueInRecreatedLog`.
