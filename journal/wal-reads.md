# Reading evicted entries from the WAL

## Problem

The first full-size power loss on all three nodes (2,000 logs, 40,000 appends/s) never recovered. After the restart,
959,731 of 2,376,790 appends missed, about 845 logs did not resume, and committed entries waited 20 s for apply on
every node, with an fsync delay of 21 to 39 ms. The small version of the scenario passed.

A restarted node has about 140 MB of entries without payloads. The sequencer and apply each read them back, log by
log. The logs are interleaved in the WAL, and its files were open for direct I/O only, so nearly every 1 KiB entry
was one disk request. Those requests slowed the WAL's writes, apply fell behind, the cache evicted newer entries,
and they had to be read in the same way. The state sustained itself.

## Options

| Option | Verdict |
|---|---|
| Keep payloads in memory during recovery | Not built: a backlog can be 2 GiB, and slow apply causes the same reads without a restart |
| A cache of WAL blocks in the process | Not built: each log's reads span the whole backlog, so a cache smaller than it would thrash |
| A second, buffered handle per segment, and a read of the whole 256 KiB chunk at its first use | Chosen: one request per chunk, in memory that the kernel can reclaim |

Writes stay direct. A chunk that may still be written is read directly, and so is a record that fails its checksum
in the page cache, so mixing the two kinds of I/O cannot produce a wrong answer or a false corruption.

With the change, the same scenario resumed every log in 2.6 s after both power losses (one run).

## What remains

If the kernel has less memory for the page cache than the backlog needs, reads fall back to one request per page.
That case was not measured.
