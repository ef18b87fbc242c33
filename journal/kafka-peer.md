# Apache Kafka as a peer

Kafka 4.1.0 runs under the same generators as weir, through franz-go. The aim was a fair best for it. All figures are single runs
with 1 KiB records and Zipf 0.8, so they show directions only.

## Choices that favour Kafka

- The logs are the partitions of two topics, one per replica count. A topic per log would add a name to each batch and metrics per topic.
- Each producer appends to every partition before the load, so its connections, ID and producer state exist.
- A record is retried past its deadline. franz-go's own timeout would also fail the records behind it.
- The cipher is AES-128-GCM and the heap has huge pages, as in weir. There is no SASL and no authorizer.

## Tuning on six two-core machines

Six brokers with TLS, 200 partitions and 10 producers are a tenth of the 60 machines. A cell has p50 / p99 in ms, from one step of
4 or 5 s after 70 to 180 s of load, and every record was read back. Rows marked * ran on a second set of machines.

| No flush | Linger, ms | In flight | 4,000/s | 8,000/s | 16,000/s | 32,000/s |
|---|---|---|---|---|---|---|
| Replicas on any of the six, balanced by rate | 5 | 5 | 34 / 142 at 3,200 | 108 / 192 | | |
| | 25 | 5 | 29 / 55 at 3,200 | 40 / 85 | 210 / 326 at 13,100 | |
| Balanced by batches | 20 | 5 | 27 / 63 | 32 / 76 | 53 / 210 | |
| | 20 | 1 | 26 / 45 | 28 / 57 | 35 / 82 | 51 / 118 |
| | 10 | 1 | 18 / 43 | 24 / 65 | 31 / 77 | 50 / 119 |
| | 0 | 1 | 21 / 66 | 30 / 87 | 35 / 90 | 55 / 135 |
| With a 6 GiB heap, 8 request and 3 network threads* | 10 | 1 | 21 / 51 | 32 / 85 | 42 / 135 | 71 / 235 |
| Three-replica partitions in groups of three | 10 | 1 | 17 / 32 | 20 / 64 | 29 / 82 | 57 / 147 |
| | 0 | 1 | 19 / 64 | 20 / 59 | 31 / 86 | 46 / 107 |
| With 1 request and 1 network thread | 5 | 1 | 14 / 43 | 17 / 61 | 24 / 66 | 38 / 100 |
| With followers that wait 3 ms for 100 kB | 0 | 1 | 14 / 38 | 20 / 52 | 31 / 72 | 46 / 108 |
| With followers that wait 6 ms | 0 | 1 | 17 / 36 | 20 / 41 | 30 / 65 | 50 / 118 |
| | **8** | **1** | 23 / 44 | 22 / 51 | **26 / 52** | 43 / 104 |
| | 15 | 5 | 28 / 52 | 28 / 60 | 34 / 142 | |

| A flush per write*, one in flight | Linger, ms | 480/s | 770/s | 1,230/s | 1,970/s |
|---|---|---|---|---|---|
| Replicas on any of the six, 16 request threads | 0 | 15 / 50 | 20 / 72 | 23 / 92 | 51 / 218 |
| | 10 | 23 / 44 | 24 / 56 | 28 / 75 | 37 / 122 |
| 3 fetchers, 8 request threads | 0 | 12 / 41 | 13 / 43 | 18 / 73 | 48 / 214 |
| | 10 | 22 / 42 | 24 / 56 | 27 / 66 | 37 / 131 |
| Groups of three, 16 threads, followers wait 3 ms | 0 | 17 / 52 | 18 / 61 | 23 / 74 | 33 / 92 |
| | **10** | 25 / 41 | **25 / 39** | 30 / 62 | 35 / 83 |

The largest gain is in the client. A broker serves one request of a connection at a time, and with `acks=all` each takes a round
of replication. Five requests in flight therefore only queue, and the first guess, that the brokers lacked CPU time, was wrong: the median one had
nearly a core idle. One in flight batches by itself. franz-go allows that only without idempotence, so the measured Kafka could store a
retry twice, which weir does not. Tuning raised the rate near a p99 of 50 ms about fivefold.

## Three two-core machines

TLS, 100 partitions, two producers, 7 s for each rate after 50 s of load. p50 / p99 in ms.

| Brokers | 4,000/s, linger 5 ms | 10,000/s, linger 0 | 5 ms | 15 ms | 30,000/s, 15 ms |
|---|---|---|---|---|---|
| No flush | 43 / 106 | 63 / 125 | 55 / 196 | 21 / 90 | 129 / 278 |
| The same, and followers wait 5 ms for 64 KiB | 74 / 130 | 83 / 142 | 78 / 137 | 30 / 98 | 141 / 248 |
| Flush | 777 / 1,159 | 1,133 / 1,563 | 1,162 / 1,540 | 1,224 / 1,454 | 23% missed |
| Flush, 4 fetchers | 32% missed | | | | |

The warm-up was too short. In the last run, the JIT compiler still used a quarter of a core after 70 s. Later columns are therefore
warmer than earlier ones, which may explain a part of the gain from 15 ms.

## One machine

Three brokers and the generator on 8 cores of a busy machine, no TLS, 48 partitions, linger 5 ms, 5 s for each rate after 60 s of load.

| Brokers | Fetchers | Producers | 4,000/s | 20,000/s |
|---|---|---|---|---|
| No flush | 1 | 1 | 7 / 15 | 33 / 49 |
| No flush | 4 | 1 | 7 / 18 | 9 / 52 |
| Flush | 1 | 1 | 404 / 509 | 400 / 476 |
| Flush | 16 | 1 | 170 / 230 | 308 / 367 |
| Flush | 16 | 16 | 36 / 106 | 101 / 180 |

Each partition is a file with its own fsync, and the partitions of one connection or one fetcher are written in series. So
`kafka-fsync` gets 16 of each. The starting rates in `bench/peers` are estimates.
