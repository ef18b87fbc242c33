# The Kafka listener

## Problem

Only the Go client kept the 2 s deadline when a node froze. Services in other languages already have Kafka clients, which know how to
batch, follow leaders and deduplicate. Serving their protocol replaces writing a client for each language.

## Decisions

These were made by reasoning. The alternatives were not built, so they have no numbers.

**Topics are logs.** A table of topics would have to stay consistent with the logs through every creation and deletion, and 2,000
partitions need two catalog deltas. Instead each partition's log records the topic's partition count, and the lowest new partition is
created last. Counting consecutive names was rejected: deleting one log would silently move keys to other partitions.

**Batches are converted, not stored.** Storing Kafka's bytes would keep the compression, but the key index,
every reader and the hashes would need a second format. One pass validates and measures a batch, and a second writes it straight into the
entry once admission has accepted it. The uncompressed partitions of a request reach the shards in one call. A compressed one is
submitted at once, so that a request never holds more than one decompressed batch.

**Null is a length of zero in two bytes.** Go's `binary.Uvarint` accepts that, so v0.1.0 reads an empty field and the store's format
is unchanged.

**Sequences count records.** Kafka accepts any first sequence from an unknown producer, which can store a second batch before the
first. weir accepts only 0. [kafka-duplicates.md](kafka-duplicates.md) has the rules for evicted producers and new epochs.

**Fetch reads all partitions in one task per shard,** and waits on one channel. A `Read` and a waiting goroutine for each partition
would cost 667 of both per request at 2,000 partitions on three nodes.

**Produce waits for the earlier requests of its connection.** The reader submitted each Produce at once, while other requests ran later in the writer. So a
pipelined DeleteTopics, CreateTopics and Produce all succeeded, and the record went to the deleted topic. Running Produce in the writer too, as Kafka
does, would cost one commit per request. Waiting only for changes of topics would still let ListOffsets and Fetch see a later append. The reader
therefore waits for every earlier handler but Metadata's, which producers send between appends, and which neither changes nor observes one.
20 appends between Metadata requests still take under five round trips (`request_order_test.go`).

**It waits before its body is read.** At first it waited in its frame. 150 connections that each sent a Fetch of 15 s and then 900 KB exceeded the listener's
budget, so the node closed 113 of them, and another producer's large batch took 2 to 4 s. ffa0747 had refused 108 with `NOT_ENOUGH_REPLICAS`. Ending the poll early
would not help behind a JoinGroup. The reader now waits after the API key, and the batches stay in the socket: 142 were stored, 8 got that error, none was closed,
and the other batch took under 10 ms. A waiting connection still holds its read buffer, which is at most 1/1024 of the budget.

## What failed

**Batches first had no leader epoch,** on the grounds that committed records never change. A forced recovery changes them, so a consumer
from the lost history skipped the records that replaced its own, once the log had regrown. The epoch now begins with the log's recovery
count. A fetch with an older count is fenced, OffsetForLeaderEpoch returns the recovery's offset, and a commit's epoch becomes the cursor
update's recovery generation.

**The count alone missed three cases.** Recoveries on two sides of a partition had the same count and term, and the count saturated at 31.
The epoch now has 10 bits of the recoveries' checksum for a leader and all 20 for a record, which leaves 15 for the term. The third case
is a client without epochs, such as KafkaJS. Its fetch names neither a group nor a history, so the log now refuses it until an operator
states that such consumers were stopped. Rejected unbuilt: `OFFSET_OUT_OF_RANGE` (KafkaJS skips to the end by default); serving offsets
below the recovery's (the other side of a partition may differ earlier); serving offsets that equal a cursor (another group's
cursor passes a stale offset by chance); a forced rebalance (the consumer fetches before its next heartbeat).

**Gaps and timeouts make librdkafka renumber.** The first fault runs, at 40,000 records/s with `message.timeout.ms=2000` on a machine with a load
average of 105 on 32 cores, stored 4, 1 and 0 records twice or out of order (freeze, kill, slow disk). Java stored none. librdkafka
answers `OUT_OF_ORDER_SEQUENCE_NUMBER` behind a failed batch, and a message timeout, with a new epoch for every partition. Two changes
followed: a gap behind a retriable failure is now retriable, and the manual keeps the message timeout long. Freeze and kill then each
stored 400,000 of 400,000 once and in order. The two changes were not measured apart, and the cause was inferred, not traced.

**kmsg allocates a list at its declared length,** which may be that of the whole request. Produce requests are therefore scanned first,
and the others are small and decoded under a semaphore. That was not enough: 300 connections that each sent 60,000 empty partitions took a
node with a limit of 128 MiB to 222 MiB, because the results were charged but the connection paused only at its next read. With the
wait before decoding, all seven cases of `TestKafkaRequestsKeepTheMemoryLimit` peak at 80 to 94 MiB.

## Measurements

The four tests of `test/virtual/kafka/errors_test.go` pass unchanged against an Apache Kafka 4.1 broker.

The slowest record in one run each, with three nodes on tmpfs, 2,000 partitions, Zipf 0.8, 256 bytes, and 4,000 records/s for 10 s,
open loop. The machine's load average was 76 to 90. No record failed, took over 2 s, or was stored twice.

| Client | SIGSTOP | SIGKILL | 500 ms fsyncs |
|---|---|---|---|
| Java 4.1 | 1,111 ms | 281 ms | 251 ms |
| librdkafka | 1,286 ms | 431 ms | 371 ms |

A second librdkafka freeze gave 1,083 ms. Two more librdkafka runs, at load averages of 109 and 132, were late with 3,789 records (slow disk,
up to 6.0 s) and 1,154 (freeze, up to 4.7 s).
At 40,000 records/s and a load average of 105, both clients missed between 3% and 47% of their deadlines. That rate needs machines
that run nothing else.

### Separate machines

Three VMs with 4 cores, and one with 8 for all clients, over TLS and a tunnelled network with a round trip of 3 to 4 ms under load. One
server showed 16% steal. 40,000 records/s of 1 KiB for 15 s, with the fault in the ninth second. The runs of a row followed each other
every 36 s, before leaders had balanced again, so only the first began with a third of them on each node. Each figure is one run: the
records of 600,000 that failed or took over 2 s, and the slowest if there were none.

| Producers | SIGSTOP | SIGKILL | 500 ms fsyncs |
|---|---|---|---|
| 1 Java, cold JVM, batches of 16 KiB | 72,681 | 64,968 | 91,494 |
| 1 Java, warm, 128 KiB | 5,922 | 0 (1.0 s) | 34,719 |
| 4 Java, warm, 128 KiB (the manual's settings) | 6,132 | 0 (1.0 s) | 0 (1.3 s) |
| The same with 64 KiB, `linger.ms=5`, and request and connection timeouts of 500 ms | 1,020; 4,749; 0 (1.6 s) | | |
| 5 librdkafka, each on all partitions, `linger.ms=5` | 315,719 | 274,971 | 231,001 |
| 30 librdkafka, five on each partition | 104,267 | Not finished after 25 s | 102,532 |
| 20 librdkafka, one on each partition, `linger.ms=200` (the manual's settings) | 0 (1.99 s) | 0 (1.9 s) | 0 (1.1 s) |

In every librdkafka run that finished, the logs grew by exactly the records sent. In the one that did not, a survivor judged its own network
degraded, and all 2,000 leaders ended on one node. [kafka-deadlines.md](kafka-deadlines.md) has the cause of Java's misses.

## What an isolated or busy node tells clients

A node that reaches no majority and knows no leader of the requested partitions closes the connection instead of answering Metadata, so that the
client asks another node. Any other node that knows none of the leaders, and suspects the majority of a partition's voters, answers once
with those voters among the brokers, and closes the connection if the request is repeated.

A node that reaches no majority and knows no leader at all resets the connection at version 2 of ApiVersions, so that KafkaJS tries the next of its `brokers`.

A node that is cut off from half of the cluster also closes the connection of a client such as librdkafka for which it knows no coordinator.
To a new KafkaJS client, it lists only the other brokers instead, and omits the requested topics.

Metadata omits a suspected node only once the leaders of the group logs have answered, for which it waits 250 ms, or 25 ms if the request names topics.

A node that cannot check a token, or is at its limit of connections, answers SaslAuthenticate without an error and closes the connection at the next
request, so that the client retries. Such a connection has no rights, and keeps the limits of one without a token.
