# Kafka consumer groups

## Problem

Services that share logs between processes had to write their own leases. Kafka clients have that built in, but need a
coordinator. Its offsets had to be durable, fenced by generation and visible as cursors. A commit may name 2,000 partitions.

## Where the offsets are

| Option | For | Against | |
|---|---|---|---|
| In the coordinator's log, as in Kafka, and copied to cursors later | One append per commit; stores metadata | Two values for one position, and `weir cursor set` has no effect on the group. One log holds every group's offsets. | Not built |
| In cursors, with the generation in each cursor's replicated state | One round | New entry and checkpoint formats. Generations restart when a group is deleted. | Not built |
| In cursors, with the existing fencing tokens | One value, no new replicated format; an offset is deleted and recovered with its log | Two rounds, one entry per partition; no metadata | Chosen |

A log's leader replaces a cursor's token with every update. A commit therefore (1) collects the tokens, (2) confirms with
a linearizable read that no other coordinator has written, and checks the generation, and (3) updates with those tokens. If a
later generation commits after step 2, step 3 is refused, and its repetition fails at step 2. Checking before collecting
would be wrong: a coordinator that froze between the two would get a fresh token for an old commit.

A commit that passed step 2 may still land after the next owner has fetched the offset and before that owner's first commit. It
names records that its sender processed as their owner, so nothing is skipped.

## Where the members are

Keeping them only in memory was simpler. But weir moves leaders to balance load, and each move would then have caused a
rebalance, in which the first member to return owns every partition while the others still read theirs. So each change is
appended to a log on the condition of its expected offset, which also fences a deposed coordinator.

weir has no compaction. The coordinator stores one old group again with each write once the log has twice the live size, and
trims after the last. A group is split over several records, because `--max-append-bytes` may be as low as 1 KiB.

## Details that decide safety

- "No offset" makes a consumer start at the end by default. An unreachable partition therefore fails the whole OffsetFetch with
  an error that clients retry, and an unknown partition is looked up in a fresh catalog first.
- Kafka answers a first JoinGroup with `MEMBER_ID_REQUIRED`, so that a client that reconnects leaves no member behind. weir
  removes a member whose connection ends before it has learned its ID, which needs no table of pending IDs.
- Groups have no rights of their own. Requiring `cursor` on all of a group's topics keeps another team's token from joining,
  becoming the leader and assigning nothing.
- A commit with metadata cannot be refused, because franz-go sends its member ID there by default. It was dropped until [cursors could store it](kafka-timestamps.md#metadata).

## Measurements

Three nodes on one machine with a load average of 21 on 32 cores, a topic of 2,000 partitions, 21 calls in series:

| Request | Median | Maximum |
|---|---|---|
| OffsetCommit of 1 partition | 4.5 ms | 30 ms |
| OffsetCommit of 2,000 partitions | 38 ms | 46 ms |
| OffsetFetch of 2,000 partitions | 21 ms | 39 ms |

I expected to need a batched call between nodes and a cache of tokens. At one commit every 5 s, the clients' default, neither is
worth its code.

Four rules were removed one at a time, and a test of the package failed each time: the expected offset of an append, the reload after
another coordinator's write, the second check of a refused commit, and the comparison of generations. The third at first went
unnoticed, because the test froze the coordinator only after it had its token.

## franz-go's own tests

The tests of `pkg/kgo` in franz-go 1.22.6 ran unchanged against `weir dev --kafka`, one process for each, with `KGO_TEST_RF=3`.
Of 169 tests, 153 pass, 10 skip themselves and 6 fail. Most need no broker: 37 call the helpers that reach one, and 24 of those pass.
They include `TestGroupETL`, which moves records through chained groups whose members come and go, with the range,
cooperative-sticky and static settings.

| Failure | Cause |
|---|---|
| `TestTxnEtl` | weir has no transactions. The producer gets `UNSUPPORTED_VERSION`, and the test then waits for its records until it times out. |
| `TestClient_ProduceLargeMessages`, `TestIssueFetchLargerThanBrokerMaxReadBytes` | They create a topic with its own `max.message.bytes`, and get `INVALID_CONFIG`. weir's limit belongs to the node. |
| `TestConsumeMaxDecompressBatchBytes` | It produces 3 MiB compressed to 3 KB, and gets `MESSAGE_TOO_LARGE`. weir limits the decompressed size. |
| `TestPooling` | It expects the consumer to decompress. weir stores and returns records uncompressed. |
| `TestConsumeRegex` | It expects the topic `__consumer_offsets`, which weir does not have. |

The skipped tests need share groups (5), SCRAM or OAuth (3), the group protocol of KIP-848 (1, and some subtests), or a broker
that does not list Produce version 2 (1).
