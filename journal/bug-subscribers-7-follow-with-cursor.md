# `weir read --follow --cursor` exited during an outage

- **Found by** the independent test of consumers: exit status 1 after 10 s without a majority.
- **Cause:** the reader retries without a limit, but `SetCursor` has the client's request timeout, and its error ended the command.
- **Fix:** with `--follow`, the command repeats the update after `ErrTimeout` or `ErrBusy`, and prints nothing meanwhile. If it is interrupted before the cursor is stored, it still fails.
- **Cost:** none.
- **Test:** `TestFollowingReadCommandRetriesItsCursorAfterATimeout`.
