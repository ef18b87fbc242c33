# checkpoints-1: a recovery chooses a store with another log's first block (open)

- **Found by** the independent test of the fix of [frames-1](bug-frames-1-foreign-first-block.md). The bug is older than that fix.
- **Symptom:** two replicas had lost their WAL, and one of them began with another log's block. `weir log recover` chose that one and refused, although the other was intact.
  With `--from` the intact node, it restored every record.
- The cause was not traced, and no fix was tried. There is no test.
