# callers-6: `SetCursor` of a restarted consumer gets a false `ErrNotFound`

Fixed in v0.4.0, where [an offset is never used twice](offset-reuse.md). The text below describes v0.3.0.

- **Found by** the independent test of the fix of [assignments-4](bug-assignments-4-false-cursor-refusal.md), with random calls of up to three consumers that share a client.
- **Cause:** the client attributed an offset to the oldest open reader, even if that was another consumer's, in the deleted log. Each such reader caused one refusal.
- **Fix:** after `GetCursor` and a new reader, an older reader of a deleted log is ignored, given one more piece of evidence. That is: its log never returned the offset,
  the name was already refused, the cursor exists in the new log, or the offset is below the cursor's last one.
- **A skip, found on the way:** a `GetCursor` from before the recreation counted as a restart although the consumer had stored offsets in the old log since. Its next
  old offset was then stored in the new log. Such an update now cancels the restart.
- **Tried and undone:** also ignoring a reader from before the name's first `GetCursor`. A consumer that opened its reader first then stored an old offset in the new log.
- **Rejected, not built:** taking `GetCursor` and a new reader as proof. Both can come from other goroutines, and the consumer would then skip records.
- **What remains:** one refusal where none of that evidence exists. The same calls can come from the owner of the open reader, as in [callers-5](bug-callers-5-shared-offset.md).
- **Tests:** `client/shared_readers_test.go`. `TestRestartedConsumerStoresAnOffsetThatAnOpenReaderHasReturned` is expected to fail.

Of 1,000 random histories of consumers with readers, 264 had a false refusal before the fix and 130 after it, and none stored an old offset. Their logs have
few records and about four recreations each, so old and new offsets coincide often.
