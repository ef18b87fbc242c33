# drills-2: an export omitted a lost first segment and exited with status 0

- **Found by** the independent test of the operator's procedures.
- **Symptom:** a node lost its WAL and the first segment of a log without retention. Its archive's export did not name that segment's offsets.
- **Cause:** the fix of [archive-gaps](bug-archive-gaps-silent-export.md) assumed that retention had removed the offsets before a store's first record.
  Only a checkpoint shows that.
- **Fix:** without a WAL, those offsets are a gap, unless the log still has them.
- **Cost:** such an export also names offsets that retention has removed, and exits with status 1. No format changes.
- **Test:** `TestArchiveWithoutAWALCountsTheOffsetsOfALostFirstSegment`.
