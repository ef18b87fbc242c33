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

[The figures](#figures-of-6b9cf27) add up three series for each client.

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

## Figures of 6b9cf27

These figures are for commit 6b9cf27 and Kafka 4.1, on six two-core VMs with one of 8 cores for the producers. The network is tunnelled,
and speed varies between runs. The load is open loop, with TLS, 1 KiB records and Zipf 0.8.

### Deadlines under faults

Four Java or 20 librdkafka producers, with the [documented settings](../docs/kafka.md#meet-a-2-s-deadline), write to 2,000 partitions. A fault hits one node for 5 s in every 12. A cell has the
records that failed or took over 2 s. weir's also have the slowest record.

| weir at 40,000/s | Faults, of 480,000 records each | Java | librdkafka |
|---|---|---|---|
| Kill | 7 | 0; 0.5 s | 0; 1.8 s |
| Freeze | 7 | 0; 1.4 s | 2; 2.1 s |
| Fsyncs of 500 ms | 3 | 0; 0.5 s | 0; 1.5 s |
| The same, 7 s after another node's restart | 6 | 56,395, all in one fault | 22,784, in four faults; 6.1 s |

A restarted node catches up in 6 to 13 s at this rate. Until then, the logs that it shares with the slow node have no fast majority.

| Kafka without flush, one run each | Java, 4,000/s | Java, 40,000/s | librdkafka, 4,000/s | librdkafka, 40,000/s |
|---|---|---|---|---|
| No fault | 0 | 28% | 8% | 47% |
| Kill | 7% | 50% | 6% | 46%* |
| Freeze | 9% | 54% | 23% | 64%* |
| A disk limited to 10 operations and 1 MiB per second for 25 s | 0 | Not run | 4% | Not run |

Kafka ran on other machines of the same size, with `broker.session.timeout.ms=1500`. The producers' settings were tuned for weir, and the runs
marked * had timeouts of 750 ms and `linger.ms=300`.

### Highest rate within a p99 of 50 ms

```sh
weir bench --protocol kafka --logs 200 --five-replica-share 0.2 --publisher-clients 10 \
  --kafka-linger 15ms --steps 8000:3s,8000:4s,10000:4s,12500:4s --verify
```

The steps last 4 s and continue upward by 25% for weir and 30 to 50% for Kafka. Each figure is one run, in records per second. The systems took turns on
the same machines, and Kafka had its [best settings](kafka-peer.md) and 80 to 100 s of warm-up.

| franz-go producer | weir | Kafka without flush | Kafka with a flush per write |
|---|---|---|---|
| Idempotent, linger 15 ms | 59,600; 47,700; 59,600 | Below 3,000; 3,380; 5,060 | Below 400 |
| One request in flight, linger 8 ms | 59,600; 59,600; 47,700 | Below 3,000; 2,250; 7,590 | 900; 600 |

Kafka's p99 stays near the bound over a wide range: without flush, it reached 17,100/s within 100 ms, where weir reached 93,100/s.
