# checkpoints-1: a recovery chooses a store with another log's first block

The [masked format](foreign-content.md) has since removed the cause. This file describes the heuristics before it.

- **Found by** the independent test of the fix of [frames-1](bug-frames-1-foreign-first-block.md). The bug is older than that fix.
- **Symptom:** two replicas had lost their WAL, and one of them began with another log's block. `weir log recover` chose that one and refused, although the other was intact.
  With `--from` the intact node, it restored every record.
- **Cause:** a repair starts again at the zero position only after a source has answered that the damaged position diverges. A source whose log
  is not open dropped that answer. It now sends it.
- **A worse case**, found during the fix: if the foreign block had more records than the whole log, the recovery succeeded and served the foreign records.
  The log's own frames had lower offsets, so they were no run, and the store looked like the longest one with a torn tail.
  The offsets of a first run [within the first 4 KiB](bug-vault-1-foreign-last-block.md) now exclude no later run, because that file has no trimmed frames. The store then ends with its own frames, and is repaired.
  If a survivor without a checkpoint still ends before further data, the recovery compares its first frame with those of the other nodes, and refuses if only other ones answer.
- **Failed attempt:** ignoring the first run's timestamps too repaired every case, but failed `TestOlderFrameOfAnotherLogIsNoRun`. A newer foreign block
  before the log's frames leaves the same file as the log's frames before older foreign ones.
- **What remains:** for a newer block with more records than the log, the recovery refuses and needs `--from`.
  Since the fix of [vault-1](bug-vault-1-foreign-last-block.md), it also refuses an older foreign start of several blocks with more records than the log, and [more bytes than the rest](bug-remnant-1-foreign-start.md).
- **Cost:** a frame inside a torn record of the first segment can lower the end that a store without a WAL reports, as it could already raise it.
  A torn survivor fetches one more chunk.
- **Tests:** `TestRecoveryRestoresEveryRecordBesideAForeignFirstBlock`. `TestRecoveryAvoidsANewerForeignBlockWithMoreRecordsThanTheLog` requires the refusal
  in place of foreign records, and is the expected failure of a newer block. `TestRecoveryAvoidsAnOlderForeignStartOfTwoBlocks` is that of several older ones.
