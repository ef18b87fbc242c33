# Timings of each feature

## Method

```sh
go run ./bench/features -data-dir /dev/shm -catch-up-records 300000 -samples 300
```

The command starts three node processes, fills the logs and makes one call at a time: 300 per cell, and 15 for the
command line. Plain gRPC (the stock codec) and HTTP go to the leader. A key has 10 records and the lookup asks for
100, so it searches the whole log. The command line's figures include starting the process and connecting.

These are from one run of d77d439, **with data on tmpfs**, so they contain no disk time. It had 18 reserved cores, while
other work kept the machine's other 14 busy (load average about 65, steal 0.5%). A second run, which was cut short,
gave catch-up rates of 635, 715, 211 and 780, and of 386, 234, 116 and 439.

## Figures

| Catch-up read, MB/s of values | Go client | Plain gRPC | HTTP | Command line |
|---|---|---|---|---|
| 300000 records of 1024 bytes | 623 | 626 | 207 | 716 |
| 10000000 records of 100 bytes | 363 | 239 | 112 | 420 |

| p50 / p99 in ms, 1000 records of 100 bytes | Go client | Plain gRPC | HTTP | Command line |
|---|---|---|---|---|
| Append | 0.52 / 0.95 | 0.74 / 1.34 | 0.89 / 1.77 | 18.21 / 21.90 |
| Append with an idempotency key | 0.49 / 0.95 | 0.58 / 0.97 | 0.83 / 1.35 | 18.35 / 22.80 |
| Conditional append | 0.52 / 0.95 | 0.64 / 1.04 | 0.85 / 1.57 | 18.90 / 21.54 |
| Read 100 from an offset | 0.99 / 1.82 | 0.83 / 1.79 | 0.96 / 1.74 | 20.91 / 27.41 |
| Read 100 from a time | 1.51 / 2.88 | 1.38 / 2.43 | 1.52 / 2.61 | 21.25 / 22.97 |
| Key lookup | 1.01 / 2.08 | 1.00 / 1.77 | 1.20 / 1.99 | 22.35 / 25.84 |
| Set a cursor | 0.94 / 2.41 | 0.81 / 1.85 | 0.79 / 1.38 | 21.53 / 30.88 |
| Get a cursor | 0.88 / 2.18 | 0.71 / 1.42 | 0.76 / 1.44 | 22.16 / 25.85 |

| p50 / p99 in ms, 10000000 records of 100 bytes | Go client | Plain gRPC | HTTP | Command line |
|---|---|---|---|---|
| Append | 0.68 / 2.02 | 0.85 / 1.40 | 0.91 / 1.67 | 22.46 / 24.93 |
| Append with an idempotency key | 0.73 / 1.47 | 0.84 / 1.51 | 1.04 / 2.22 | 22.98 / 34.70 |
| Conditional append | 0.77 / 2.23 | 0.96 / 2.65 | 1.08 / 2.99 | 22.19 / 25.45 |
| Read 100 from an offset | 1.69 / 2.97 | 1.75 / 3.14 | 1.66 / 2.74 | 21.87 / 27.37 |
| Read 100 from a time | 2.07 / 3.47 | 2.21 / 3.86 | 2.48 / 5.50 | 24.08 / 28.60 |
| Key lookup | 4.63 / 7.15 | 4.52 / 7.88 | 4.78 / 7.76 | 25.02 / 28.36 |
| Set a cursor | 1.04 / 2.58 | 0.73 / 2.35 | 1.01 / 1.83 | 20.31 / 22.12 |
| Get a cursor | 0.91 / 2.06 | 0.82 / 2.07 | 0.99 / 2.97 | 19.19 / 21.33 |

| Key lookup, p50 / p99 in ms, 10000000 records | Go client | Plain gRPC | HTTP | Command line |
|---|---|---|---|---|
| The log takes 40000 appends/s | 4.05 / 5.86 | 3.96 / 7.18 | 3.85 / 6.77 | 22.43 / 27.21 |
| Apply is stopped, 40000 appends behind | 3.95 / 4.87 | 3.80 / 4.75 | 4.43 / 6.22 | 24.44 / 28.66 |

`weir append` of 1000000 lines: 0.95 s

The catch-up rate over HTTP excludes the reader's decoding of the records' JSON.

| Target | At 94c172b (14 shared cores) | Now |
|---|---|---|
| Key lookup p99 <= 5 ms | 3.9 to 4.9; up to 6.0 under load | Missed: 7.2 to 7.9 without load, 5.9 to 7.2 under load, 4.8 to 6.2 with apply stopped |
| Catch-up read >= 500 MB/s, 1 KiB | 572, 640, 36 and 213 | Met, except over HTTP |
| The same, 100 bytes | 270, 259, 14 and 102 | Missed: at most 420 |
| A million lines in <= 5 s | 1.07 s | Met |

`bulk-reads.md` has later figures for catch-up reads. The old HTTP rates included decoding the JSON, so they do not compare with the new ones.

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
- **HTTP reads** went through protojson and two deep copies. Responses with records are now written directly, and a test
  compares them with protojson's. Pages are still fetched one after another, and base64 doubles a 100-byte record.
- **A tail stream built a message for each record**, on both ends. Both now reuse one. The server also encodes a response
  while it reads the next. For 100-byte records, the store's read is then the server's longest stage (38% of its CPU
  time, against 16% for encoding). The client spends a quarter of its CPU time on garbage collection, because the
  heap of these readers is a few MiB. Passing encoded batches from the store to the client would remove most of both,
  but changes the API, and was not built.
- **`weir read` asked for one page at a time.** It now streams after the first page.
- **A command's start-up** has no single cause. The largest package initialisation takes 1 ms, page faults are 28% of
  the CPU time, and `weir version` took 13 ms. One garbage collection (9%) and two or three backoffs during the first
  call were avoidable, and a call fell from about 27 ms to about 20, on different cores.
