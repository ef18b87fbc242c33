# clients-7: an interrupted `weir read --cursor` does not store its cursor

- **Found by** the independent test of the clients: after SIGTERM it had printed 2,001 records, left the cursor at 1 and exited with 0.
- **Cause:** the update used the cancelled context, and `--follow` discarded every error after a signal.
- **Fix:** the update ignores the signal, and its failure is the command's.
- **Cost:** without a leader, the command takes up to 10 s to exit.
- **Test:** `TestInterruptedReadCommandStoresItsCursor`.
