# The layout of key files

This is a design, made together with the frame format of cluster version 4 so that the format need not change for it. Nothing here is
built or measured yet; the figures are calculated.

A window of 24 hours is 173 million idempotency keys on a node: 8.3 GB in the sequencer's table, and 25 to 40 s of stalled appends after a
restart. A live key also blocks the trim of its record. The sequencer must stay in memory and deterministic, so it cannot read a disk.

## Who decides

The replicated state has two offsets, `keyFloor <= recentFloor`.

| Keys of records | Are | Checked by |
|---|---|---|
| Below `keyFloor` | Expired | Nobody |
| From `keyFloor` to `recentFloor` | In key files only | The leader, before it proposes |
| From `recentFloor` on | In every replica's memory, and in their frames | The sequencer, at commit |

The leader puts its result into the entry: a match (offset, payload hash, creation time), or "none below offset X". The sequencer tests a match
against the log's window at the entry's log time, so a lookup that waits in a queue is never stale. It refuses an X below `recentFloor` without
consuming a sequence number, and the leader searches again. An entry raises `recentFloor` to a segment's end, and the leader proposes it only
when a majority of the voters reports a durable key file up to there (H1). A snapshot's tail brings the keys from `recentFloor` on (H6).

## The file

A key file covers the offsets between two segment ends, and is a pure function of the stream. Its name has the log, the history's nonce and that
range, so any replica or the object store can supply it. Replicas may merge differently: coverage is checked by ranges, not by names.

| Part | Content |
|---|---|
| Blocks of 4 KiB | Up to 113 entries of 36 bytes, sorted by key hash: hash 16, payload hash 8, offset 8, creation time 4. This is the frame's annotation as it is. A count, and a checksum seeded with the file's name and the block's number |
| Block index | The first 4 hash bytes of each block: 0.04 bytes per key, so a lookup is one read |
| Filter | A binary fuse filter of the hashes: 9 bits per key for 0.4% false positives |
| Footer | Version, log, nonce, offset range, first and last creation time, key count, and the checksums of the index and the filter |

| Per node | 24 hours | 7 days |
|---|---|---|
| Disk | 6.3 GB | 44 GB |
| Filters of all replicas; of the leaders only | 195; 65 MB | 1.4 GB; 450 MB |

A seal writes one file. Four neighbours of a size class merge, up to an eighth of the window, so that expiry deletes whole files and
overshoots by an eighth at most. A log then has 8 large files and up to 3 in each smaller class, about 14 on average: a new key costs a read in 5% of appends with
8-bit filters, and in 0.02% with 16-bit ones at twice the memory. That choice, and whether followers keep filters, are to be measured.

A filter only ever sends a lookup to the disk. The answer compares all 128 bits of the hash, and then the payload's: among the 400 million keys of the busiest log's day,
two collide with a probability of 2e-22, and even then a different payload gets a conflict and is not dropped.

## Options that lost

| Option | Why |
|---|---|
| Pebble or another LSM tree for all logs of a node | One more WAL, compaction outside the disk scheduler, and no file that a peer can fetch for one log. A move would scan and rewrite a range |
| Search each sealed segment's index | A log of 5 MB/s seals 6,400 segments a day. Keys must also outlive their records |
| Let every replica search at commit | The sequencer would wait for disks, and a missing file would stop a log |
| A filter alone, or a short fingerprint | A false positive drops a payment |

## What the format provides for it

- A key stores its creation time, so a file never changes when the window does.
- A segment ends at the same offset on all replicas, so the files' ranges do.
- The sealed index lists the segment's keys, so a file is built without reading records.
- A frame's annotation has a 16-bit size, which leaves room for the key's text.
