# remnant-1: a recovery served a foreign start of several blocks

The [masked format](foreign-content.md) has since removed the cause. This file describes the heuristics before it.

- **Found by** the independent test of the fix of [vault-1](bug-vault-1-foreign-last-block.md), which brought it back, in 3 of 3 runs on real processes. v0.2.0 has it too.
  The only store with frames had no WAL, and began with 8 KiB of an older log that held more records than the whole log. `weir log recover` served those 150 records.
- **Cause:** a first run of more than one block excluded every later run with lower offsets, and so the log's own frames.
- **Fix:** it excludes only a run that is also shorter. The store then ends with its own frames, and the recovery repairs or refuses it.
- **What remains:** a foreign start that is longer than the log's remaining frames looks like a log with a foreign end. Without another store to compare, that is a case of
  [frames-1](bug-frames-1-foreign-first-block.md).
- **Cost:** a foreign end that is longer than all the frames before it sets the store's end. In an independent test (finale-2), a recovery therefore continued at 50 of 96 records,
  and archived the others. That is a case of vault-1. With foreign writes of 16 KiB, 1 of 48 recoveries had a fault, against 5 before both fixes.
- **Test:** `TestLongerRunAfterAForeignStartOfTwoBlocksIsKept`.
