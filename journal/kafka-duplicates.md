# Duplicates from Kafka's idempotent producers

## Problem

Two cases were known: a retry of a first batch after its producer's eviction, and 5 duplicates from librdkafka with
`message.timeout.ms=2000`. The clients' sources showed that they are one kind. **A client renumbers records whose outcome it does not know.**

- Java and franz-go answer `UNKNOWN_PRODUCER_ID` by sending the batch again from sequence 0. So any batch, not only the first, was
  stored twice after an eviction. Above the quota, an eviction took 5 s, and so did the loss of a known producer's older results.
- librdkafka renumbers the queues of all partitions after one message's timeout or permanent error, or after `UNKNOWN_PRODUCER_ID`,
  which ten idle minutes on one partition caused.
- KafkaJS never starts a new epoch, so the same ten minutes ended its producer. It also reuses the sequence of a batch that it has
  given up, and the log acknowledged the new records as a duplicate without storing them.

A proxy that drops one broker's responses reproduces librdkafka's case: one message times out while three later ones, already stored, wait
for their retry. Five rounds, 40 messages, librdkafka 2.17:

| Broker | Stored twice with `message.timeout.ms=2000` | With 0 |
|---|---|---|
| Kafka 4.1 | 15 | 0 |
| weir before | 15 | 0 |
| weir now | 0; those 15 fail with an unknown outcome | 0 |

The KafkaJS cases come from reading its source, and were not run.

## Options

The rejected ones were not built.

| Option | Verdict |
|---|---|
| Never evict, and refuse new producers at the limit | Short-lived producers would lock a log for everybody. |
| Refuse every unknown producer that may have been evicted | An idle producer's new records would fail. |
| Compare a batch's timestamp with the node's clock | A wrong clock would cause a duplicate. |
| Acknowledge a renumbered batch that has a stored record's contents | Two equal records in one millisecond would lose one. |
| Compare timestamps and contents with those of stored batches, and refuse in doubt | Chosen |

A retry keeps its records' timestamps. A batch that is later than everything the evicted producers stored is therefore new, whatever the
clocks say. That alone would refuse a producer that replays old events, so producer IDs now increase with time, and one above all evicted
IDs is exempt. KafkaJS stamps each attempt anew, which is why epoch 0 never restarts after a possible eviction.

Timestamps alone were too coarse for a new epoch: a busy producer has new records in the same millisecond, and each refusal makes
librdkafka renumber again. The log therefore also keeps a hash of the last record of each of the five batches.

The results moved from the Go client's runs to five fixed slots in a table of their own. A producer takes 360 bytes, where
interleaved ones took up to 840, and an append touches no map.

## A second cause in librdkafka

With `message.timeout.ms=0`, 5 of 960,000 records still got the new refusal at a freeze. A trace showed a race in the client: once the
former leader's requests have failed, the new leader's thread can send the next batch before the failed one is queued again. weir reported
the gap, and the client renumbered every partition. weir had made a gap retriable for 1 s after a failure on the same connection, which
this one is not. It now reports a gap only to a batch's second attempt, which needs no timer. In 14 freezes with 20 producers, new
epochs went from 6 to 0.

## What is left

A log that is salvaged without any checkpoint has only its last record's time as the bound. There, a producer whose clock is ahead can
still be stored twice.
