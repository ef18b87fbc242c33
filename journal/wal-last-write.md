# The WAL's last write

## Problem

Format 1 could not tell a torn last frame from one that was acknowledged and then damaged, and discarded both. It had
no record of how far it had reached, so it opened without its newest segment. In both cases the replica voted as if it
had lost nothing. With that segment removed from a node of v0.1.0: after 30 acknowledged appends, the next one
got offset 18.

## The identity of a frame

A frame now lists its records apart from their data: log, replica, size, checksum, and the term and index of the last
entry. Terms, votes, deletions and node-level values are in that list whole, so they are never lost.

| Where to keep the second copy | Result |
|---|---|
| A ring of headers elsewhere on the disk | Not built: a second device write for each commit. |
| The frame's own last block | Not built: a small frame has one block, so one bad block takes both copies. |
| The blocks after the frame, which the next frame overwrites | Chosen: one write, 4 KiB longer, and no space. |

The trailer has a second use. Each of its sectors holds a checksummed header. If one of them is still there, inside the
range of the next write, that write never completed and nobody relies on it. Such a torn write costs no vote floor. If
none is there, the first copy of the identity has replaced them and is whole. So a torn write gives "intact" or
"uncertain" in any sector order, provided that the identity fits in the previous trailer. The trailer is 1.5 times the
identity, and at least one block, which covers about 200 records. A sudden frame of more records than that, torn within
its identity, gives "rollback possible", which is safe.

Wrong guesses:

- "A valid frame without a trailer means that later frames were erased." It is the most ordinary tear of all: the frame
  reached the disk and its trailer did not. It has to count as intact, and the end marker covers the erasure.
- "A record that verifies by itself belongs to the frame." An earlier torn frame can leave a valid record at the same
  address. The identity therefore has each record's checksum.
- "The higher (term, index) covers both of two losses." A lost snapshot gets the replica's term, which is only an upper
  bound. A floor of (1, 9) and a lost snapshot (7, 5) merged to (7, 5), and the same snapshot then ended the floor.
- "Recovery can overwrite the bad frame with the floors." A power loss during that write destroys the evidence. The floors
  go in the first frame of a new segment. That needs a spare segment or free space.

A segment's first frame has no trailer to overwrite, so it is now empty: one more fsync for each segment.

## The end marker

| When it is written | Result |
|---|---|
| With its own fsync at each commit | Not built: two fsyncs. |
| By a background goroutine | Not built: a kill right after an acknowledgement would outrun it. |
| To the page cache at each commit, synced by a goroutine each second | Built. An idle WAL still synced a second later. |
| To the page cache at each commit, synced beside a frame's fsync | Chosen: for a new segment, each second, and when the WAL turns idle. |

After a kill or a stop the marker is exact. After a power loss it can lack the last second, but never a segment. What
remains undetected here is a power loss followed by a rollback of the newest segment to a copy from within that second,
or by the erasure of those frames together with the trailer.

## Cost

The machine was shared, with a load average of 19 to 35 on 32 cores, so only the first row is above the noise. Runs
alternate between the commits before and after format 2.

| Measurement | Format 1 | Format 2 |
|---|---|---|
| Commit of 16 entries of 1 KiB on tmpfs, p50 (µs) | 13, 12, 12, 13 | 17, 15, 17, 17 |
| The same on the disk, p50 (µs) | 348, 435, 300, 324 | 352, 284, 319, 413 |
| Three nodes on tmpfs, 2,000 logs, 40,000 appends/s: cores | 3.45, 3.10, 3.17 | 3.36, 3.21, 3.36 |
| The same runs, p99 (ms) | 221, 119, 122 | 286, 167, 59 |
| The same on the disk, load average 34 to 59: cores | 4.22, 5.06, 4.62 | 4.71, 4.41, 4.77 |
| The same runs, p99 (ms) | 65, 50, 26 | 104, 87, 27 |

A commit costs about 4 µs more, and the mean CPU differs by 2% on tmpfs and 0% on the disk. The p99 was higher in five of
six pairs, but varied by a factor of 2 or more for one binary. It needs a quiet machine.

## The cost of all safety changes

2779beb and 96430d8 ran alternately eight times on an otherwise empty 32-core machine: three nodes, 2,000 logs, 40,000 appends/s for 15 s,
no miss. The median server CPU time per append was 95.7 and 97.8 µs. The p99 followed steal, up to 61 and 73 ms, with medians of 13.9
and 12.4 ms. The runs with no steal had 4.7, 4.8 and 4.8 ms before, and 4.8, 4.8 and 5.6 ms after. An earlier series of four pairs
had steal in all but one run, with medians of 26.8 and 21.3 ms.
