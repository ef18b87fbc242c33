# Holding dropped stores

## The problem

Five paths deleted a log's files: the removal of a replica, the sweep for orphans, a tail that begins after the store, the replacement of a staged store, and Open.
Two of them first read their objects back, which put the object store on the path of a move and of an election. The other three checked nothing.

## The design

The engine has one function that gives up a store, `dropStore`. It removes the store if the log's own release is proof enough, which is without a backup. Otherwise the store is *held*.
One job asks each voter from which position it has the store's last frame and those before it on its disk. Below that position the records must be trimmed, or read back from their objects.
A voter that does not answer has nothing. The node's own replica does not count, because it may need the space.

A store whose end a forced recovery may have given up, or that a voter contradicts, never replaces an object and never counts as trimmed. Unless the voters have it, it becomes an archive.

| Where the files wait | Verdict |
|---|---|
| Another directory | A link needs a free block, and two directory syncs for each replica |
| Renamed to a reserved generation | A rename can need a block too, and v0.4.0 would use such a store after a downgrade |
| **In place, hidden in memory** | No write and no new format. A restart finds an orphan or a second generation, as after a crash, and holds it again. New stores take a higher generation |

| Fetching uploaded history | Verdict |
|---|---|
| As a missing range that the replica keeps | The release of a holder and a second loan would wait for it. A source that has evicted leaves no such range |
| As a missing range that does not count | Whole snapshots and forced recoveries treat every missing range as a lack |
| **Undoing an eviction** | A piece is put before the store, and the checkpoint is written again. The log's rules do not see it |

The fetch stops at 7/8 of the limit, because the default limit moves with the free space.

## Costs and limits

- Held files take disk space while a voter lacks records that are not in a segment object, or while the store is down and a voter has evicted them. No metric shows them yet.
- A restart forgets how far the objects were read, and what the audit has found.
- A held store serves no read. It supplies its records by uploading them again.
- An inherited store that has become the replica's own, and whose recent keys are damaged, is still truncated once another replica has sent an intact copy of each frame.
