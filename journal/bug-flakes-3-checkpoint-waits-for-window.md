# `hung-disk-replaced` got `busy` on a loaded machine (flakes-3)

- **Found by** that scenario. It failed 2 of 20 runs on one or two shared cores.
- **Cause:** the new replicas' snapshots lengthened the group commits, which closed the disk scheduler's window. Apply then had only its minimum
  share, which grows with the WAL's bytes. A sync counts as 132 KiB, and a backlog limit of 100 entries needs one for about every 26 KB.
  In the traced failure, checkpoints waited up to 220 ms for a grant. The busiest log fills its backlog in 250 ms.
- **Wrong guess:** `syncfs` behind other programs' writes.
- **Fix:** the sync of a checkpoint that must return credit does not wait for the scheduler. Its writes still do.
- **Cost:** up to one unscheduled checkpoint sync for each quarter of a backlog limit, which `weir_disk_bytes_total` counts as class `wal`.
  The effect on latency was not measured.
- **Test:** `TestSlowerFsyncsMissNoAppendUnderASmallBacklogLimit` had 1,239 to 2,250 refusals in 5 runs without the fix, and none in 15 with it.
  The scenario then passed 16 of 16 runs on one shared core, which is too few to exclude another cause.
