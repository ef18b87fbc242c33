# Unreadable, torn and stale blocks in the store

## EIO

Only a checksum mismatch counted as damage, so a bad sector was never repaired and could stop a node at every start.
Mapping EIO to `ErrCorrupt` would have failed a whole read, and so reported the wrong position for the repair. A read
now finds the bad blocks by bisection and returns zeros for them, which the checksums reject like any other damage.
A repair writes whole blocks.

An unreadable block that held only zeros passes the checksum. Its frame is served intact, and is neither reported nor rewritten.
Seed 260 of the seeded runs hit such a block, and failed because the comparison of sealed segments read the files without
`vfs.ReadAroundDamage`. The first guess, that the block was padding, was wrong: it was at byte 8,192 of 71,078 bytes of frames. The
comparison now reads as the store does, so an unrepaired block with any other content still differs from the other replicas.

## A torn sector

Each flush rewrites the incomplete last block, which can hold checkpointed records that the WAL has dropped. With
`MemFS.CrashCloneGarbled`, a sole replica lost them (`TestGarbledSectorLosesNoRecordOfASoleReplica`).

| Option | Result |
|---|---|
| Pad to a block at each checkpoint | Not built: file offsets would no longer be stream positions, and a quiet log would use 4 KiB for each append. |
| Keep the entries of the last block in the WAL | Not built: a quiet log would never get its credit back. |
| Put the incomplete block in the checkpoint | Chosen: 2 KiB of WAL for each checkpoint, on average. |

The copy is local, so snapshots keep version 1 of the store state. A checkpoint of v0.1.0 has no copy, so its store
continues in a new segment.

## Key lookups

A lookup checked a frame by itself, and so accepted a valid frame that a lost write had left from the file's former
segment. A frame hash in each index entry would fix that at no cost for reads, but would invalidate every existing index.
A lookup now follows the hash chain from the nearest indexed position, which is up to 256 KiB for each match.
`BenchmarkReads/key`, from the page cache on a busy machine, took 639 and 483 µs before, and 744 and 604 µs after.
Cold lookups and lookups with many matches were not measured.

## A repair from a diverged peer

A peer's frames continue the last intact position even if they are the first of another history. A repair wrote them
unless the same chunk reached the end of the segment, and reads then returned them.

| Option | Result |
|---|---|
| Ask the peer whether its stream contains the local end | Not built: a peer that lags by one append could repair nothing. |
| Hold the chunks in memory until one connects | Not built: up to a segment for each repair, outside every budget. |
| Write a chunk only if its hash chain reaches an intact local frame or the segment's end | Chosen. Longer damage is fetched twice, and written from its end. |

A diverged peer also hid the healthy ones, because it answered first. A repair now tries each peer. The cost: damage that
extends beyond what any peer has is not repaired in part.
