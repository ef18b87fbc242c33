# Frames that prove where they belong, and the manifest

## Problem

A frame of version 1 has its predecessor's hash and its offset, but no log, history or stream byte. After damage, a valid frame could therefore be
another log's, an older history's, or the content of a record. About 1,100 lines guessed which, and five bugs stayed open. [The work above the store](foreign-content.md)
has them, and the sweep that measures them. The store also kept every segment on the heap, and walked all of them at each checkpoint.

Three constraints shaped the format. Replicas compare running hashes, so a stored frame's hash must never change. Positions are in checkpoints, file names
and the snapshot protocol. Old data must get the same protection as new data.

## Options

Only the mask was built.

| Option | Why not, or why |
|---|---|
| Seed the frame's hash with a salt and its stream byte, and carry the salt in `Position` | It changes `Position` in every format that has one. Old frames stay unprotected until they expire, so the heuristics stay too. |
| Rewrite old frames with a new header | Sizes, positions and hashes change, so all replicas would have to convert at one index, or differ in their digests and be unable to repair each other. |
| A sidecar file with a checksum for each old frame | A second read for each query, a second file that can be damaged, and two mechanisms for ever. |
| XOR the stored hash with a mask of a salt and the stream byte | Chosen. Frames in memory and on the wire are unchanged, it works for both versions, and each replica converts alone. It takes no bytes. |

The salt is in the file's name, because a misdirected write can replace a header inside the file. A converted file's salt covers the hash of its end, because two
histories can share a start. The mask is no authentication: it relies on the random nonce being unknown to whoever writes a record's value.

A segment of version 2 should begin only at its header. Three cases need a file that begins elsewhere: a full disk that must free an open segment whose
records have all expired, the store of an archive, and a lost active file. Such a file gets a local salt. A repair that meets a header moves the frames to a file of the right name.

## What replaced the heuristics

| Before | Now |
|---|---|
| Runs, headers followed through damage, contradicting offsets | One search for the next frame that verifies. In an unmasked file, its chain must also reach the next indexed position |
| A second index for the frames after damage | A rebuilt index lists its holes, and a query fails only when it reaches one |
| A special seek after damage | Every seek passes holes. The position after a hole has the next frame's offset and timestamp, which are upper bounds, so positions are compared by byte and hash |
| Copies of the runs that an import would overwrite | The stream continues in the same files, and the padding of a write keeps the old bytes |

Opening a store without a checkpoint up to its last intact frame was considered instead of the last row. A snapshot would then resume after the hole that a power
loss had left, and only a scrub would fill it.

`CutSegment` and `Split` stay. The first now shares its code with the conversion. The second serves trims during an import, and can go once a store may begin with a gap.
The store and the manifest together grew by about 1,900 lines without tests, although the heuristics went.

Without a WAL, the old content of a reused file looked like a damaged last frame (imports-2). The mask does not help there, since neither verifies. Truncating the file at a clean stop
would miss crashes, and recording the end in the manifest would cost a write for each checkpoint. So the padding of a reused file has an end marker. A lost write leaves an old marker, but also a later one.
Omitting the marker where fewer than 8 bytes remain would have hidden that loss once in 500, so it then takes a block of its own.

## The append path

`BenchmarkAppend` builds and writes frames of 1 KiB with an idempotency key to a tmpfs. These are CPU nanoseconds per frame, as the median and range of five alternating runs
on three cores of a busy machine. A second series had 1,812 against 1,945, and 1,566 against 1,716.

| Frames per write | ffa0747 | Version 2 |
|---|---|---|
| 1 | 1,558 (1,498 to 1,636) | 1,739 (1,661 to 1,874) |
| 16 | 1,395 (1,239 to 1,460) | 1,511 (1,450 to 1,614) |

The goal was no cost, and it was missed by 7 to 12%, or under 0.2 µs. The frame is 30 bytes longer, has two hashes, and each record's event time is indexed. No function stands out in the profile,
of which the kernel and copies are 60%. Allocating each index block once, from the size of the previous one, gave 1,914 and 1,638 in the second series, which is within the noise, and was dropped.

## The manifest

The file names remain the truth, and the manifest is derived from them. So its entries need no sync and no ordering against other writes. A restart takes them only up to a
position that a name confirms, since a power loss can bring back those of a truncated history. Four segments stay in memory. An older one is created for each access and keeps no file handle, which saves a cache and its invalidation at trims.

255,317 small segments, which ffa0747 wrote and which stand for 17 TB, on one node with 1 GiB and three cores. After one key lookup through all of them, other logs got 2,000 appends/s for 5 s. One run each, with at most 0.2% of steal:

| | Live heap after a restart | After the lookup | Missed of 10,000 | p99 | The lookup |
|---|---|---|---|---|---|
| ffa0747 | 401 MiB | 725 MiB | 54 | 937 ms | 9.9 s |
| Converted, with the manifest | 4 MiB | 41 MiB | 0 | 5 ms | 9.9 s |

In the first such run, the heap grew to 1,290 MiB during the conversion. The timer that truncates reused files held every segment that the start had found, and each held its replacement.
It now holds positions, and the heap falls from 479 to 24 MiB.

Warm reads got slower for a history that was short enough for all its handles to stay open. `BenchmarkLongHistory` with 2,000 segments of one record on a tmpfs, in three alternating runs:

| | ffa0747 | Manifest |
|---|---|---|
| Heap for each segment | 2,800 bytes | 9 bytes |
| A sync without new frames | 19 to 22 µs | 0.8 to 1.3 µs |
| Restart | 17 ms | 9 to 12 ms |
| A random record | 12 to 13 µs | 67 to 91 µs |
| The oldest key | 8 to 10 ms | 50 to 67 ms |

Most of that is opening files and searching the manifest. A bounded cache of segments for the whole node would recover it, and was not built.

## The key filter

A local lookup needs one bucket of the index, so a filter helps only if it is in the disk block that has the table. That holds for up to about 1,900 distinct keys. Larger filters are for segments that are not local.
By itself it takes the lookup above from 57 to 79 ms down to 50 to 67 ms, and saves a cold lookup one block for each segment, which was not measured.

| Encoding the index of 131,072 keys | Time | Size |
|---|---|---|
| No filter | 8 ms | 1,052 KB |
| Binary fuse filter (f856af12) | 41 ms | 1,208 KB |
| Blocked Bloom filter, chosen | 14 to 16 ms | 1,249 KB |

The fuse filter needs distinct keys. Removing duplicates with a map instead of a sort gained nothing. The Bloom filter estimates their number, and is built again if it was too large.

## Bugs that random operations found

`TestStoreMatchesModelUnderRandomOperationsAndFaults` mixes writes, checkpoints, trims, conversions, truncations, power losses and damage. After these fixes, 4,000 seeds pass.

- A power loss inside `Truncate` could keep a sealed index and lose its frames, which left a hole that a restart trusted (5 of 400 seeds). The index is now removed first. ffa0747 had the same order.
- A restart replaced a repaired last block with the checkpoint's older copy, because the padding after the last valid frame counted as damage (1 of 4,000). ffa0747 had that too.
- The repair of a missing first file left frames of version 2 without masks.
