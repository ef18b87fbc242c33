# seal-1: a power loss destroyed an index that was already durable

Found by reading, and confirmed with simulated power losses. After the restart, the whole segment had to be scanned. If one of its frames
was damaged as well, its record keys and idempotency keys were unreadable, and a replica does not start without its live idempotency keys.
No record was lost, and no answer was wrong.

## Cause

- `seal` unlinked the `.blk` file right after it wrote the `.idx` file, which only the next checkpoint synced.
- The first index block after a restart rewrote the `.blk` file from its start, so a torn write destroyed all earlier blocks.
- Neither file's creation requested a sync of the directory.

## Fix

The `.blk` file stays until the content and the name of the `.idx` file are durable, and for good if that sync fails. After a restart, new
blocks follow the valid ones. A first version synced the directory before the unlink, which exceeded the sync count of
`TestSharedSyncSurvivesCrashAtEveryOperation`, so the removal relies on the checkpoint's sync.

## Cost

Up to two more checkpoints per segment sync the directory. A `.blk` file, of about 1 MiB at most without idempotency keys, stays until its
segment expires if the node stops before the log's next checkpoint. No format changes.

## Tests

`TestIndexSurvivesAPowerLossAfterASeal`, `TestIndexSurvivesAFailedSyncOfTheSealedIndex` and
`TestIndexSurvivesAPowerLossAfterTheFirstBlockSinceARestart`.
