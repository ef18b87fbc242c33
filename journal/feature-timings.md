# Timings of each feature

## Method

```sh
go run ./bench/features -data-dir /dev/shm -catch-up-records 300000
```

The command starts three node processes, fills the logs and makes one call at a time: 1,000 per cell, and 50 for the
command line. Plain gRPC (the stock codec) and HTTP go to the leader. A key has 10 records and the lookup asks for
100, so it searches the whole log. The command line's figures include starting the process and connecting.

These are from one run of 94c172b, **with data on tmpfs**, so they contain no disk time. It had 14 cores that other
work shared (load average 19 to 25 on 32 cores). The same cell differed by up to half between runs.

## Figures

| Catch-up read, MB/s of values | Go client | Plain gRPC | HTTP | Command line |
|---|---|---|---|---|
| 300000 records of 1024 bytes | 572 | 640 | 36 | 213 |
| 10000000 records of 100 bytes | 270 | 259 | 14 | 102 |

| p50 / p99 in ms, 1000 records of 100 bytes | Go client | Plain gRPC | HTTP | Command line |
|---|---|---|---|---|
| Append | 0.55 / 1.07 | 0.67 / 1.18 | 0.79 / 1.36 | 26.93 / 39.25 |
| Append with an idempotency key | 0.48 / 0.82 | 0.61 / 0.95 | 0.69 / 1.23 | 27.53 / 40.38 |
| Conditional append | 0.58 / 1.03 | 0.74 / 1.19 | 0.82 / 1.42 | 29.13 / 45.44 |
| Read 100 from an offset | 0.84 / 1.79 | 0.61 / 1.12 | 1.08 / 1.89 | 27.35 / 42.00 |
| Read 100 from a time | 1.05 / 2.02 | 0.95 / 1.57 | 1.28 / 2.15 | 28.09 / 42.64 |
| Key lookup | 0.85 / 1.45 | 0.88 / 1.41 | 0.88 / 1.51 | 27.14 / 39.75 |
| Set a cursor | 0.57 / 0.99 | 0.66 / 0.89 | 0.65 / 0.96 | 26.56 / 45.91 |
| Get a cursor | 0.63 / 1.11 | 0.63 / 1.13 | 0.60 / 1.10 | 27.28 / 31.87 |

| p50 / p99 in ms, 10000000 records of 100 bytes | Go client | Plain gRPC | HTTP | Command line |
|---|---|---|---|---|
| Append | 0.51 / 0.93 | 0.76 / 1.49 | 0.93 / 1.55 | 30.02 / 46.58 |
| Append with an idempotency key | 0.65 / 1.24 | 0.85 / 1.58 | 0.92 / 1.88 | 27.85 / 45.92 |
| Conditional append | 0.53 / 0.95 | 0.59 / 1.43 | 0.55 / 1.00 | 31.39 / 47.29 |
| Read 100 from an offset | 1.48 / 2.82 | 1.23 / 2.74 | 1.71 / 3.66 | 29.01 / 48.01 |
| Read 100 from a time | 1.81 / 3.77 | 1.44 / 2.90 | 2.11 / 3.74 | 26.44 / 32.44 |
| Key lookup | 3.64 / 4.80 | 3.33 / 4.86 | 2.51 / 3.94 | 30.62 / 43.70 |
| Set a cursor | 0.80 / 1.35 | 0.84 / 2.00 | 0.92 / 1.81 | 28.22 / 45.37 |
| Get a cursor | 0.71 / 1.37 | 0.72 / 1.47 | 0.67 / 1.44 | 27.57 / 47.72 |

| Key lookup, p50 / p99 in ms, 10000000 records | Go client | Plain gRPC | HTTP | Command line |
|---|---|---|---|---|
| The log takes 40000 appends/s | 3.33 / 5.97 | 3.27 / 5.12 | 3.49 / 5.32 | 31.00 / 50.06 |
| Apply is stopped, 40000 appends behind | 3.79 / 4.92 | 3.79 / 5.10 | 3.85 / 6.01 | 35.50 / 53.37 |

`weir append` of 1000000 lines: 1.07 s

The catch-up rate over HTTP includes the reader's JSON decoding.

| Target | Result |
|---|---|
| Key lookup p99 <= 5 ms | Met without load (3.9 to 4.9). Missed by up to 1 ms under load and with apply stopped; an earlier run gave 3.8 to 8.2 |
| Catch-up read >= 500 MB/s | Met for 1 KiB records through the Go client and gRPC. Missed for 100-byte records, HTTP and the command line |
| A million lines in <= 5 s | Met |

## What was fixed

- **A lookup copied every unapplied entry on the shard**, and read the evicted ones back from the WAL. Each
  unapplied entry now has a 64-bit Bloom filter of its keys, and the lookup fetches only the candidates, newest first.
  The old code was not timed with apply stopped. An append with more than about 30 distinct keys saturates its filter,
  so a backlog of such appends is still scanned.
- **The worst gap was the lookup in the large log**, at p99 7.9 to 8.7 ms. It allocated and copied one index section
  for each of 77 segments, and the active segment's block file. It now searches reused buffers. The cost still grows
  with the number of segments, at two reads each.
- **A tailing reader's read and write took turns.** They now overlap while the response budget is ample. Three
  alternating runs through the Go client: 492, 479 and 481 MB/s before, and 586, 561 and 615 after.
