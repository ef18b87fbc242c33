# callers-3: a cursor from a v0.2.0 node makes an existing log absent

- **Found by** the independent test of the fix of [clients-5](bug-clients-5-recreated-log.md): after a recreation, each reader from `GetCursor` got `ErrNotFound`.
- **Cause:** a v0.2.0 node sends no `log_id` with a cursor, and the client attributed the offset to the ID of its stale route.
- **Fix:** the client does not remember such an offset.
- **Cost:** with v0.2.0 nodes, a recreation between `GetCursor` and the first read goes unnoticed, as with the v0.2.0 client.
- **Test:** `TestCursorWithoutLogIDIsNotAttributedToAStaleRoute`.
