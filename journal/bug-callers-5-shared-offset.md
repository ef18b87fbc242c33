# callers-5: the second holder of an offset continues in a recreated log

Fixed in v0.4.0, where [an offset is never used twice](offset-reuse.md). The text below describes v0.3.0.

- **Found by** the independent test of the fix of [clients-5](bug-clients-5-recreated-log.md): of two `Read` loops of one client at the same offset, only
  the first got `ErrNotFound`. Once either had read the new log, `SetCursor` accepted an offset from a closed reader of the old one.
- **Cause:** the client reported a deletion once per offset, not once per consumer, and knew only the latest log of offsets inside a batch. It also forgot an
  offset at its first use, so a repeated `Read` continued in the new log.
- **Fix of reads:** the client counts the holders of each offset of each log, and tells each. An offset that the new log has returned has priority,
  so a consumer that starts again passes the offsets of those that are still to be told.
- **Fix of cursors:** the client keeps the range of offsets that each log has returned. A cursor's name stands for one consumer, and each name is refused
  if its offset lies in a deleted log's range. `GetCursor` marks a new start, so the documented consumer gets no further error.
- **Cost:** a consumer that starts again without `GetCursor` may get one more `ErrNotFound`. An offset from elsewhere that equals a remembered one
  is refused as often as the old log returned it without a continuation.
- **What remains:** the calls `Read(0)`, recreation, `Read(0)`, `Read(3)`, where both pages end at 3. They come from two consumers, of which one skips, or from one
  that starts again. A holder need never continue, so a client that refuses them stops every pass through the new log at 3, and one that refuses a limited
  number only postpones the case. Likewise, another goroutine's `GetCursor` that finds no cursor looks like the consumer's new start.
  Only an offset type that names its log can decide these, and a `Reader` is that already.
- **Tests:** `client/shared_offsets_test.go`. `TestOffsetWithHoldersInBothLogsIsRefused` is expected to fail.
