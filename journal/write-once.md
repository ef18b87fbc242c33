# Writing each payload once

## Problem

A replica writes each payload to the WAL and again to its log's segments. Three nodes on one disk therefore write
6 KiB per 1 KiB append, and the disk was saturated at 180,000 appends/s. Keeping the WAL as the store would halve that.

## The two designs

Commit 8da85e0 has both as a storage-only prototype, `bench/writeonce`, with no network, consensus or recovery.

- **Once.** Group commits of 1,024 records, sorted by log, go to shared 32 MiB segments with direct I/O. An index
  gives each record's address. A read merges records that are at most 32 KiB apart and keeps 32 requests in flight.
  Retention frees the segment with the fewest live records, copies those, and may use 1.5 times the live data.
- **Twice.** The same commits go to a recycled WAL of 1 GiB. Up to 128 MiB is buffered per log and written to
  per-log files with direct I/O, with one `syncfs` for each pass through the WAL.

Each is flattered in one way. "Once" never writes its index, and its large commits give it more locality than
40,000 appends/s would. "Twice" retains by overwriting a ring, and leaves each log's last partial block unwritten.

```sh
go run ./bench/writeonce -data-dir DIR -layout once -duration 4s   # or twice; add -retain-records 512
```

## Measurements

Three stores on one ext4 disk, 2,000 logs, Zipf 0.8, 1 KiB. Three alternating runs of 4 s, with 0 to 1% steal, the
disk otherwise idle and 14 of the 32 cores busy with other work. Reads bypass the page cache and verify every record.

| | Once | Twice |
|---|---|---|
| Appends/s, no retention | 335,000, 379,000, 376,000 | 192,000, 203,000, 206,000 |
| Appends/s, 512 records retained per log | 241,000, 229,000, 234,000 | 217,000, 244,000, 302,000 |
| Bytes written per byte, with that retention | 1.42 to 1.43 | 2 |
| Reading the busiest log, MB/s | 1,700 to 1,816 | 1,398 to 2,144 |
| Reading the 11th busiest | 390 to 499 | 1,531 to 2,022 |
| Reading the median log | 49 to 67 | 817 to 1,030 |
| Reading all logs one by one, as snapshots for a new node do | 67 to 137 | 1,163 to 1,696 |

Four seconds is about one pass through the WAL, so "twice" without retention mostly wrote its WAL to fresh space too.
Its steady rate is higher than the first row shows.

## Decision

Keep writing twice. Writing once ingests 1.8 times as much while nothing is ever deleted. With retention by size the gain
is gone, because quiet logs keep every segment partly alive. Its cost is in recovery: the source of a snapshot reads
9 to 19 times slower, and does so with small random requests on the disk that serves its own commits. Catch-up takes
S/(R − W), so R is the figure that weir can least afford to lose. Deleting a log would also free nothing until its segments
were copied, which a full disk cannot do.

Retention by age, equal on all logs, would free whole segments without copying. That case was not measured.

## Wrong guess

That the disk's bytes were the limit. The same disk took twice as much once the buffers were huge pages, and the
sustained ceiling for two copies is well above the rate that the nodes reach ([peers.md](peers.md)).
