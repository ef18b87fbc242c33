# Time to restart

A restart took 0.63 s after 5 s of load and 0.85 s after 22 s. The cause was not the history: the WAL to replay grows for
one checkpoint interval, and the scenario took its first figure before that. It now waits 12 s, and restarts five times at each size.

Most of the replay was kernel time, with a buffer to fault in for each 32 MiB segment, and record checksums ran on one
goroutine. Six scans now read through windows of 1 MiB and decode in parallel; only the index is updated serially.

One node, 2,000 logs, killed after 15 s at 40,000/s; 25 segments, on tmpfs and a crowded machine. Three alternating starts each:

| | Before | After |
|---|---|---|
| WAL replayed, ms | 306 to 410 | 196 to 255 |
| All replicas started, ms | 566 to 677 | 389 to 491 |

The scenario at 10,000/s gave a median of 0.62 s with 0.2 million records and 0.31 s with 2 million. The machine's other load
changed meanwhile, so that shows no gain. It was not timed on a disk.

Segments before the oldest live one are not replayed. Later ones are read in full, because only the replay shows what is dead.
Listing the store's directory still grows with the number of segment files.
