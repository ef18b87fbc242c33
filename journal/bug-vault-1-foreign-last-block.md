# vault-1: a recovery passed over the longest history if it ended in another log's block

The [masked format](foreign-content.md) has since removed the cause. This file describes the heuristics before it.

- **Found by** the independent test of the fix of [checkpoints-1](bug-checkpoints-1-foreign-survivor.md), which caused it, in 2 of 2 runs on real processes. A node without a WAL
  had 1,000 records, and its last block was a newer one of a shorter log. `weir log recover` chose a replica with 100 records, and moved 996 intact ones to an archive.
- **Cause:** the offsets of a first segment's first run excluded no later run, however long it was. The foreign frames thus set the store's end.
- **Fix:** that holds only for a first run within one block, which is what a misdirected write replaces.
- **Cost:** foreign first frames of several blocks again exclude the log's own, if those have lower offsets [and fewer bytes](bug-remnant-1-foreign-start.md). A recovery then compares its survivor's first frame with the other nodes'.
- **What remains:** a store of 4 to 8 KiB, with one block of its own before a newer foreign block, cannot be told from the reverse, and still takes its end from the second.
  It can lose to a shorter replica, and less than 4 KiB of records then move to an archive. The finder saw that in 2 of 2 runs.
  No further fix was tried: taking the end from the first block is the behaviour that caused checkpoints-1.
- **Tests:** `TestNewerLastBlockOfAShorterLogIsNoRun`. `TestRecoveryKeepsTheFirstBlockBeforeANewerForeignBlock` is the expected failure of the rest.
