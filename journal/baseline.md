# The baseline

The tag `baseline` is commit ff4058fa5224, the first that builds and does the main job from start to finish. Later
versions are measured against it.

Three nodes from `weir dev`, and `weir bench --logs 2000 --rate 40000` (3 replicas, 1 KiB, Zipf 0.8), on an otherwise
idle 32-core machine with one ext4 disk:

| Runs | Missed | p50 | p99 | Steal |
|---|---|---|---|---|
| Three of 18 s | 0 | 2.1, 2.2, 2.7 ms | 22.5, 27.7, 36.5 ms | 0.2 to 2.1% |
| Three of 10 s, with every record verified | 0 | 2.0, 2.6, 2.7 ms | 26.2, 37.0, 41.9 ms | 0.1 to 0.4% |

The nodes together used 237 to 263 µs of CPU per append in the longer runs. `peers.md` has its highest rate.

It has defects that were fixed later, so it is only a yardstick: see `wal-reads.md`, `raft-review.md` and
`simulator.md`.

## Open at the time of the first full-size fault runs

- `overload` keeps 65% of the peak goodput against a target of 90%, 6% of its misses are timeouts, and 202 appends
  were acknowledged late. Not profiled yet.
- `s1-many-logs` had a p99 of 19.5 ms on shared cores, and the slow node's replicas paused 36,654 times in five
  minutes. Each resumes after its snapshot and falls behind again; holding them back might remove both.
- `s2` printed +4.04% received bytes, because that version of the check left frame headers out of the bytes needed.
  The leader's stored bytes were 4.09% above its payload, so the excess was about 0. The corrected check has run only at
  the small size.
