# Damage above the store: salvage, archives and the conversion

## Problem

A frame of version 1 did not say which log, history or position it belonged to. The engine guessed: it compared first frames with
peers, repaired again from the zero position, copied the runs behind damage to `.run` files, and refused imports until sources had been
read through. Each fix exposed another case: [frames-1](bug-frames-1-foreign-first-block.md), [checkpoints-1](bug-checkpoints-1-foreign-survivor.md),
[vault-1](bug-vault-1-foreign-last-block.md), [space-2](bug-space-2-records-behind-damage.md) and [imports-2](bug-imports-2-false-export-error.md).

## The sweep came first

`TestForeignContent` in `test/sweep` overwrites each 4 KiB block of a replica's files with zeros, or with the bytes of another log, another
position, the history before a forced recovery, or a record's value that is made of frames. It does so with and without the WAL, for new and for
converted segments. The records must then come back from peers, through a forced recovery without peers, or through an archive. It knows
only the API and the values' positions in the files, so it also ran on the old format.

| Format | Cases | Wrong record served | Intact record not served |
|---|---|---|---|
| Version 1, at bb8d1561 | 480 | 12 | 132 |
| Masked, at 6b4941b9 | 480 | 0 | 0 |

On the old format, both halves of the sweep have the same files. No case with peers failed there; 100 of the 160 without a WAL and without peers did.
The first run on the new format failed 16 cases because of the test: it had stopped three of the catalog's five voters.

The mask has one gap, found by reading and then added to the sweep. A forced recovery seals the open segment, and the older history's next frame has the
seal's salt, position and predecessor. The store therefore also refuses a frame that ends beyond its segment's last offset. Without that check, four cases serve the older record.

## What was deleted, and what stays

Gone are the run copies, the import's refusal, the comparison of first frames, the repair from the zero position and the archive's search for
contradicting runs. A write now leaves the bytes behind a hole in place, so nothing needs a copy.

| Stays | Why |
|---|---|
| The first frame's hash in a checkpoint | It is the only trusted hash at the start of an unconverted first file. |
| Writing a long repair in reverse order | A repair masks what it writes, so a diverged source's frames would afterwards verify by themselves. Two histories share a salt if a block-level restore has split them. |
| Removing damaged, expired frames | Converted segments keep their local boundaries, so the peers may have removed those frames. |
| Ending a salvaged log at a hole in its last segment | Continuing behind the hole would serve more records in place, but no snapshot could copy that log. The later records go to an archive, now as verified ones. |

The rule for unconverted files is simpler and stricter than the heuristics. Without a stored hash, intact records before damage in the first index block are
refused until the repair. Without a WAL, a first segment with a torn end needs `--unverified`.

## Bugs that the change caused

- **An inverted checkpoint.** A seal and a header add boundaries without adding offsets. A source's trim to a receiver's next offset chose the segment
  behind a seal that the receiver's checkpoint did not cover, and the replica could not open after a crash. Found by reading, and shown by
  `TestSourceTrimAfterASealThatNoCheckpointCovers`. `planTrim` now bounds every start.
- **The running hash at an offset became ambiguous**, for the same reason. Digests and `weir verify` use the hash after the last frame with records, which the checkpoint
  holds because a trim can remove that frame.
- **A trim of an import removed the frames behind a hole**, once the import's refusal was gone. It now waits until the import has passed them.
- **Two replicas that each held the other's missing frame waited for ever.** The kept frame lay exactly at the store's end, where no export looked.

## Salvage

Without a WAL, the state comes from the newest intact seal, and log time and size from the last frame. Cursors and the records' ages
survive, which they did not before. The next leader's `CommandBeginHistory` seals the open segment, so the new history has new salts.

## Conversion

One goroutine per node converts one segment at a time in the maintenance class, once the log's durable checkpoint has the upgrade entry. It polls, and a snapshot
wakes it. A segment with damage is skipped until its repair. `TestPowerLossAtEveryStepOfAConversionLosesNothing` restarts from three crash states before each operation.
`test/sweep` also cuts the power of one node or of all before each write of the version's rise, the upgrade entry and the conversion.

One run on three nodes with one core each, which also ran the load generator, on a disk and a machine that were busy with other work. Each node had 1.64 GB in 1,000
logs from ffa0747, and converted it in 38 s. The load was 2,000 appends/s of 1 KiB for 30 s, open loop, with no CPU steal:

| | Missed of 60,000 | p50 | p99 | Maximum |
|---|---|---|---|---|
| During the conversion, just after the restart | 0 | 4.5 ms | 31 ms | 86 ms |
| After it | 0 | 1.7 ms | 12 ms | 43 ms |

## Snapshots

A chunk can now contain a header, at which the receiver begins a file that `PredictFileOffset` did not foresee. That costs nothing measurable. `BenchmarkRecovery` with one log,
alternately on three busy cores, received 727, 911 and 850 MB/s with version 1, and 850, 790 and 817 MB/s with version 2.

## Packages

`storage/apply` has the deterministic state and its frames, and `storage/repair` the scrub. The importer stays in `storage/engine`: an install suspends
the applier, waits for the checkpointer and swaps the view under their locks, so a package boundary would have exported most of `appliedLog`.

## The log's first offset

The engine took the start of its first segment for a trim, and a leader then proposed that trim. With evicted segments, that would delete history everywhere.
The checkpoint now records the committed trim that allowed an early removal. A range between the log's first offset and the first local one gives `ErrNotLocal`.

## The test on real processes

An independent test ran `weir serve` with segments of 64 KiB, mostly on stores that ffa0747 had written. Its HTTP clients compared each read, search by time,
key lookup and repeated idempotency key with the acknowledged appends. It then ran `weir verify` and compared the replicas' files.

| Faults | Size | Lost or wrong records |
|---|---|---|
| Power losses, kills, pauses, full disks and moves, from the version's rise on; a return to ffa0747 before it | 2 runs on four nodes | 0 |
| Power losses and kills under `weir bench` with keys, during a rolling upgrade | 300,000 appends, 4,202 equal segments | 0 |
| Power losses, damage, moves and changes of the program at cluster version 3, then a return of all nodes to ffa0747 | 2 runs on four nodes; no file of version 4 | 0 |
| Trims, with power losses and removed manifests | 2,000 segments | 0 |
| Deleted, truncated, swapped, stale and foreign files on one replica | 2 runs, one during the conversion | 0 |
| Disjoint damage on all replicas, and a power loss during the repair | 8 rounds of about 100 files | 0 |
| An older history's files after a forced recovery | 6 logs | 0 |
| Damage on a sole replica, with and without its WAL, and in its archive | Over 300 logs | See the first find |

- **A sole replica without its WAL and first segment was recovered silently** ([procedures-1](bug-procedures-1-missing-first-segment.md#a-sole-replica)).
- **The conversion used the disk's reserve.** With 45 MiB free, each pass copied until `ENOSPC`, so the disk was completely full every few seconds.
  A segment now waits until its copy leaves twice the reserve (`TestConversionLeavesTheReservedDiskSpace`).
- **An export stopped at damage without naming an offset**, so the operator had to search for the next intact record (`TestArchiveNamesTheOffsetAfterDamage`).
  With the named offsets, the exports of 72 logs had every intact record.
- **Files of one segment can differ**, although their frames are equal: in the end marker and old content of a reused file, in bytes that damage has left after the seal,
  and where damage had cut the open segment short. An upload must therefore read the stream, not copy a file.
