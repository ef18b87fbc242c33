# access-2: a repeated read continues in a recreated log

- **Found by** the independent test of the clients' fixes: a consumer read from 50, failed to process the page, and got records 50 to 99 of a new log from the repeat.
- **Cause:** the client forgot the log of an offset at the first successful read from it.
- **Fix:** the offset stays among the last 16, without a holder. Such offsets are evicted first, and replaced when a later log returns the same number.
- **Cost:** an offset from elsewhere that equals one of them gets `ErrNotFound` once.
- **Test:** `TestRepeatedReadDoesNotContinueInRecreatedLog`.
