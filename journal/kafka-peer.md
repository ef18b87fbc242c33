# Apache Kafka as a peer

Kafka 4.1.0 runs under the same generators as weir, through franz-go. The aim was a fair best for it. All figures are single runs
with 1 KiB records and Zipf 0.8, so they show directions only.

## Choices that favour Kafka

- The logs are the partitions of two topics, one per replica count. A topic per log would add a name to each batch and metrics per topic.
- Each producer appends to every partition before the load, so its connections, ID and producer state exist.
- A record is retried past its deadline. franz-go's own timeout would also fail the records behind it.
- The cipher is AES-128-GCM and the heap has huge pages, as in weir. There is no SASL and no authorizer.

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
`kafka-fsync` gets 16 of each. Heap sizes and thread counts were not varied, and the starting rates in `bench/peers` are estimates.
