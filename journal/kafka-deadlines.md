# Deadlines of Kafka producers when a node freezes

Six two-core servers and one machine with 8 cores for the producers, with TLS. 40,000 records/s of 1 KiB over 2,000 partitions, Zipf 0.8,
open loop. Every record was read back. Each row is one run unless it says otherwise.

## Java

Four producers had missed 6,132 of 600,000 deadlines. The guess was that busy partitions drained their backlog too slowly, or that weir
named the new leaders late. Polling Metadata showed all new leaders 0.4 to 0.7 s after the freeze, before the client's request timeout.

The collector's log showed the cause. Every batch takes a buffer of `batch.size`, so a producer with 2,000 partitions and 128 KiB had 200 MB or
more of them live. The parallel collector copied them in pauses of 1.1 s, after which the requests to all six nodes had timed out. The
producers also saturated their machine during the first 20 s, while the JIT compiler ran. The earlier run had the same settings but no such
log, so its misses are attributed by inference.

| `batch.size`, `linger.ms`, requests in flight | JVM | Warm-up | Missed of 400,000 | Slowest |
|---|---|---|---|---|
| 128 KiB, 1, 5 | Parallel collector | 14 s | 11,350; 1,777; 0 | 2.9 s |
| 128 KiB, 1, 5 | ZGC, touched heap | 14 s | 1,858, all before the freeze | 1.1 s at the freeze |
| 16 KiB, 5, 5 | G1, touched heap | 14 s | 20,031, from the start | |
| 64 KiB, 20, 1 | The same | 14 s | 0 | 1.9 s |
| 32 KiB, 20, 2 | The same | 14 s | 0 | 1.5 s |
| **64 KiB, 20, 3** | The same | 30 s | 0 in three freezes | 1.0 to 1.3 s |

## librdkafka

With timeouts of 750 ms and a metadata refresh every 500 ms, four freezes took 1.6 to 2.1 s. A trace showed two paths.

- A Metadata response without the frozen node makes the client fail that node's requests at once.
- The client sends Metadata to a broker that it has used in the last second. If that is only the frozen one, it waits for the request
  timeout, which it checks once a second, then connects elsewhere, and asks at the next refresh.

The manual's settings bound the second path: 200 ms of linger, 400 of timeout, 1,000 until the check, and 200 until the refresh. On one
machine at 2,000 records/s, the slowest of 14 freezes took 2.4 s with a timeout of 750 ms and a refresh of 250, 2.0 s with 400 and 200,
and 1.75 s with connections to all brokers too.

| Change to weir | Gain by itself | |
|---|---|---|
| Leaders are looked up by log ID in packed lists, not through GetRoutes | Metadata fell from about 10% to 5% of a node's CPU time, and the slowest record of a second without faults from about 490 to 350 ms | Kept |
| No suspected node is asked for leaders | Metadata with a leaderless log on a frozen node takes a round trip, not 250 ms (virtual time) | Kept |
| A node is unlisted once it has failed (200 ms), not once it is suspected (600 ms) | 1.3 to 1.8 s against 1.3 to 1.9 s in three freezes each | Removed; commit 69ebaa0 |

## Short timeouts store nothing twice

Three freezes and a kill at 20,000 records/s failed 3,569 of 640,000 records with librdkafka's `message.timeout.ms=900`, and 2,967 with Java's
`delivery.timeout.ms=450`. Neither stored a record twice or lost an acknowledged one.

## The listener's cost

Between 38,000 and 54,000 records/s from franz-go, the listener takes 11% of a node's CPU time, TLS and the submission of appends included. On
2,000 partitions, it saturated at the same step of a staircase as the Go client, 105,000 to 148,000/s. It was therefore not optimized further.

## Final runs, on 6b9cf27

docs/kafka.md adds up three series for each client.

1. Three rounds of freeze, kill and slow disk. The slow disks caused misses. The topic had a retention of 120 s, which is less than the run and its reading
   took, and the reader did not find 65,509 acknowledged records of Java and 24,106 of librdkafka.
2. Three slow disks first, then a freeze and a kill, without retention. Nothing was missed. 6 s after the restart, 233 logs were still degraded under
   librdkafka's load, so the slow disks of the first series were probably second faults.
3. The first series again, without retention. Java missed nothing and librdkafka 2,627.

In the last two, all 14.4 million records were found, each once. Retention is therefore the inferred cause in the first.

Not explained: in three of four new clusters, franz-go's p99 was 140 to 250 ms for the first 11 to 15 s. Kafka's first round and its first with flush used
the generator of 17e9500. In its third round without flush, the fixed assignment of the five-replica topic failed, and Kafka placed it.

## Other checks

- The five tests of errors in `test/virtual/kafka`, consumer groups included, pass against Kafka 4.1 too. The test of sequences sends a gap twice.
- 1.1 million inputs to `FuzzRequest` and 2.8 million to `FuzzParse` found nothing.
- The seeded histories include Kafka's Produce, Fetch and ListOffsets. With a ListOffsets that is not linearizable, 8 of 8 seeds fail.
