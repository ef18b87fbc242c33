# Compressed batches, and Fetch

## Problem

weir decompressed each Kafka batch and stored its records. A zstd payment took 563 bytes against Kafka's 105, and six disk writes carried them.
Fetch allocated each read, decoded it into `record.Stored` values, encoded those again, and read one partition after another: 5 CPU seconds per GB against 0.6 to 0.9.

## The stored form

[storage-format.md](../docs/storage-format.md#compressed-batches) has the layout. Only the receiving node decompresses a batch. These options were weighed, not built:

| Question | Chosen | Rejected |
|---|---|---|
| How replicas index keys | 4 bytes per distinct key in the frame | Each replica decompresses: three times the CPU time, and the unapplied entries' key filter would do it in the event loop |
| How a retry is recognised | The hash of the plain records, in the frame | A hash of the compressed bytes: KafkaJS renews its timestamps, and a retry can cross the rise of the cluster version |
| What a reader holds | A copy of the records that it asked for | Aliases into the expanded batch: a page of one record would pin 8 MiB that no budget counts |
| Uncompressed Kafka batches | Converted, as before | Stored as they are: about 3 bytes more per record, and a header for each batch of one record |
| A record above `--max-append-bytes` in a batch below it | Refused | Accepted as by Kafka: the budgets of responses assume that bound |

Readers decompress under the read budget, which counts 1 MiB for what may expand to 8 MiB. So expansions can take about an eighth of the memory limit.
The sequencer decompresses in one case, in the event loop: the first batch of a new producer epoch whose timestamps overlap stored ones.

The Go client compresses from 16 KiB on, if that saves a quarter. `BenchmarkCompression` gives 320 to 350 MB/s for JSON, which shrinks to 11 or 12% at 16 KiB, 128 KiB
and 1 MiB alike, and 1.4 to 2.1 GB/s for the attempt on random bytes. Smaller thresholds were not measured. Its size limit stays on the plain records, so that whether an
append is valid depends neither on its contents nor on the cluster version. Fetch decompresses these batches, because the application chose no codec and KafkaJS has no zstd.

## Fetch

A partition's frames are read into a pooled buffer and copied once into a pooled part of the response, with up to eight disk reads per request.
Results are accepted in the order of the request. In the order of completion, a busy partition in memory could starve an earlier one with a large batch.
Missing or damaged ranges fall back to the read of single records, which asks other replicas.

Three nodes and Kafka's performance tools shared three cores of a machine with a load average near 90, at a fifth of the record counts. One run each; the
brokers' CPU seconds per GB of payload:

| Records, 16 partitions | Stored bytes: before, after, Kafka | Written: before, after | Fetched: before, after |
|---|---|---|---|
| 1 KiB | 1,031, 1,031, 1,034 | 9.7, 9.9 | 4.4, 1.5 |
| 100 B | 106, 106, 110 | 17.3, 16.1 | 5.5, 3.0 |
| JSON with lz4 | 566, 183, 183 | 10.9, 5.9 | 3.1, 0.7 |
| JSON with zstd | 566, 105, 104 | 11.4, 5.6 | 3.7, 0.5 |

A client that only fetches costs 1.0 to 1.1 s/GB at 1 KiB: 25% in the socket's write, 18% in kmsg's copy of the response, 19% in two checksums.
At 100 B it costs 2.0 s/GB, and the difference is the conversion of records.

**Wrong guess:** that measuring each record twice mattered at 100 B. Without the second measurement it was 1.88 and 2.01 s/GB against 1.99 and 2.00, so that was dropped.

## Against Kafka

Commit 0d0bdc34 and Kafka 4.1 without a flush, three alternating runs on an otherwise idle machine of 32 cores. Three brokers with four cores each share one disk, uploads are off, and
Kafka's performance tools are the clients. Every case read back its record count. Steal was up to 27% in the first pair of runs, and below 2% in the others. Kafka's warm-up was only two cases,
which raises its CPU time: a longer one gave 0.6 to 0.9 s per GB fetched.

| Case | | MB/s written | CPU s/GB written | Stored bytes | MB/s fetched | CPU s/GB fetched |
|---|---|---|---|---|---|---|
| 1 KiB, 1 partition | weir | 396, 378, 230 | 9.6, 8.5, 9.6 | 1,031 | 985, 1,195, 1,129 | 1.63, 2.15, 1.15 |
| | Kafka | 387, 531, 477 | 10.5, 8.5, 9.5 | 1,034 | 1,556, 3,045, 3,089 | 1.61, 1.06, 1.32 |
| JSON with lz4, 16 | weir | 1,053, 1,294, 1,265 | 4.1, 4.0, 4.3 | 182 | 2,414, 2,715, 2,660 | 0.75, 0.66, 0.69 |
| | Kafka | 916, 1,662, 1,483 | 9.2, 6.5, 7.4 | 182 | 2,945, 3,345, 2,811 | 1.19, 1.00, 1.10 |
| JSON with zstd, 16 | weir | 899, 896, 931 | 4.7, 4.3, 4.2 | 104 | 2,526, 3,150, 2,821 | 0.45, 0.36, 0.41 |
| | Kafka | 689, 976, 1,014 | 11.8, 10.4, 10.0 | 104 | 2,634, 2,948, 3,253 | 0.77, 0.67, 0.34 |

Beside a catch-up read of 2 GB, writers of 51 MB/s had a p99 of 10.3, **56.8** and 9.5 ms, against Kafka's 36.8, 14.7 and 17.8. The target of 15 ms was missed once, for a cause that is not known.
That read ran at 686, 384 and 761 MB/s from the disk, and Kafka's at 985 to 1,293 from the page cache.

## Reading ahead

A consumer has one Fetch in flight, so the disk was idle while a response was written and parsed. A Fetch that leaves records in the store now starts the read that its
successor should request, for up to four partitions of a connection. The read holds its size in the budget of responses, starts only if it gets all of it, and is dropped after a second.
Only the encoded records are kept. The next Fetch confirms the leader and takes the log's range anew, so a trim or a deposed leader fails it as before.
Keeping a whole response would also have saved that round trip, but its high watermark would not be linearizable.

Three alternating runs on an otherwise idle machine of 32 cores, with `weir dev`, no uploads, Kafka's performance tools and 2 million records of 1 KiB. Each run read each topic twice, and
every read had its record count. Steal was below 0.1%. This machine's rates are a quarter of those above, and Kafka did not run on it.

| | Before | After |
|---|---|---|
| 1 partition, MB/s | 274, 299; 313, 308; 313, 298 | 463, 472; 478, 430; 438, 411 |
| 16 partitions, MB/s | 327, 448; 529, 526; 500, 505 | 570, 594; 534, 548; 574, 535 |
| 1 partition beside a writer of 49 MB/s | 249, 266, 252 | 409, 388, 371 |
| That writer's p99, ms | 17, 15, 11 | 18, 14, 17 |
| Its p99.9, ms | 30, 18, 17 | 36, 27, 34 |

The faster reader costs the writer some of its tail. A partition still has one read at a time, because the next one's offset follows from it.

## Not built

- **Writing a large batch once.** [write-once.md](write-once.md) rejected shared segments, but a large batch could go straight to its own log's file. The obstacle is that a frame is
  known only at commit: the sequencer assigns its offset, hash and seal, and may drop it as a duplicate. So the body would need a place of its own:
  1. A replica writes a body of at least 256 KiB to a per-log body file with direct I/O, and the WAL gets the entry's header with the file, position, size and hash.
  2. It acknowledges after both syncs. Recovery treats a reference whose body fails its hash like a torn WAL write.
  3. Apply writes a frame whose body is that reference. Reads and exports resolve it, so the stream's bytes and hashes stay the same on all replicas.
  4. A body file is removed with the last segment or entry that names it. Overwritten and duplicate entries leave dead space.

  That costs an fsync per busy log and group commit, and a second kind of file in repair, snapshots, archives and conversion. It needs a power-loss sweep of its own.
  [large-batches.md](large-batches.md#what-one-write-would-gain) estimates the gain.

## Independent test

Real processes, with franz-go in every codec and the Go client with and without compression. Each record could be regenerated from its ID, and had a
null, empty or ordinary key, value and headers. The checker compared each acknowledgement with the log, and failed on two falsified ones.

| Run | Result |
|---|---|
| Kills, a pause, a power loss, a cut link and throttled apply; CreateTime, LogAppendTime and retention | No loss, duplicate or reordering |
| Reads from random offsets with random limits, by key and by time, through the Go client, HTTP, Fetch and ListOffsets | Equal. Fetch v8 had no zstd |
| Java, confluent-kafka and KafkaJS (gzip) from offset 1,234; `weir restore`; an archive | Equal |
| Retries and idempotency keys with another codec or none | The original offset |
| Wrong counts, truncated data, 200 MiB of zeros | `INVALID_RECORD`, `MESSAGE_TOO_LARGE` or `INVALID` |
| A rolling upgrade from v0.3.0, beside both releases' `weir bench` | No miss; compression began by itself |
| Four nodes with one thread, 16,000 appends/s from both releases; pauses, slow and full disks, a clock offset, a crash of all | No loss or duplicate. No append of the checker that got `busy` was stored |

Found and fixed:

- **A key lookup copied the matches of every compressed frame in a block.** With 1 KB frames that expand to 8 MB, a node with a limit of 256 MiB took 1.6 GB, and 95 of 102 lookups
  timed out. It now decompresses newest first, until the result is full: 205 MB, and 1,073 lookups without a timeout.
- **Go's decoders read more than the consumers' do.** Java stopped at S2, two lz4 frames, legacy lz4 and a zstd window of 256 MiB. librdkafka stopped at the first three, and silently skipped
  the records of a second gzip member. Such batches are stored uncompressed, as they were before. The large window is refused, because any frame of a batch can have it.
- **Decompression buffers grew with the cores.** `sync.Pool` keeps one for each processor, and nothing bounded the append streams. With `GOMAXPROCS=32` and that limit, reads took
  350 MB and refused appends 363 MB. With one free list and a bound, they take 203 and 179 MB.

Found, and [fixed later](needed-replicas.md#a-slow-link-that-a-quorum-needs): slow-peer-link. It appeared when a needed voter with a limit of 150 KiB/s also fetched its history, and v0.3.0 stalls
likewise at 40 KiB/s. `weir fault --network-rate` aggravates it: it delays a whole read of 95 KB, so the peer replaces the connection. Smaller reads did not restore the goodput.

Not reached: a leader that lacks history. The voters with a tail either did not stay leader, or had fetched their history before the reads.
