# Sequencer

## Time without clocks

Keys, producers and age retention must expire at the same entry on every replica, and never early.

| Option | Verdict |
|---|---|
| Record timestamps | A wall-clock step would expire keys early |
| The leader stamps the log's elapsed time | A new leader must first sequence its whole log to know that time |
| The leader stamps its own monotonic clock, and only differences within one term count | Chosen: stamping needs no state |

The cost is that time between terms is lost, so expiry is late after a failover, and a new leader with something
to expire proposes one entry to start its clock. Timestamps are likewise made non-decreasing at commit.

## Remembering a pipelined producer's offsets

A retry of any outstanding append must return its offset. A fixed window of 1,024 results is 32 KiB per producer and
log, in two states and in every checkpoint: about 128 MiB per producer over 2,000 logs (computed, not built). Instead each append carries the
producer's first unacknowledged sequence, and results are run-length encoded. A producer that keeps up costs one 32-byte run.

A failed condition consumes its sequence number and is remembered. Otherwise a retry could succeed after the
first attempt had reported failure, and the appends behind it would be gaps.

## Idempotency keys

40,000 keys/s for 2 minutes are 4.8 million. Keys expire in insertion order, so they are a chunked queue of
36-byte items with an open-addressing index of 4-byte serial numbers at a load of 0.35 to 0.8: 41 to 47.5 bytes per key,
without pointers.

`BenchmarkSequence` (encode the header, stamp and sequence 1 KiB; one run on a busy AMD EPYC): 61 ns without a key,
and 984 ns with one when all 4.8 million keys are in one log, index rebuilds included.

The index was first rebuilt in one step, which stalled the shard. It is now resized 32 keys per call, and expired keys
are hidden at once and removed a few per call. `BenchmarkKeyTable` (4.8 million live keys, one run each): the longest
call fell from 152 ms to 3 ms, for 12% more time in all. The table briefly exceeds 48 bytes per live key while it shrinks.

## Retention

Choosing a trim offset by asking the store would make retention wait for apply. The replicated state instead keeps up to 48
marks (offset, bytes, log time), about 1/16 of the retained size or age apart. A log keeps at most about a quarter more
than its limit in the test, and never less. A trim stops at the oldest live key, because keys are stored with their records.

Cursor commands are client entries, not control entries: clients choose their rate, so they must consume credit.
