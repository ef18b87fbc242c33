# unknown-producer: an idempotent librdkafka producer stops after a failover

Found by the independent history check of the Kafka clients, at 960f7cf, with 1,200 logs on nodes of 256 MiB. Clients could not reach a partition's leader for 5 s.
Two librdkafka producers then got `UNKNOWN_PRODUCER_ID`, which is fatal for a retry. Java, franz-go and KafkaJS failed records. None was lost or repeated.

## Cause

A log above its quota evicts producers that have been idle for 5 s, and the quota was the log's equal share of memory: 8 KiB in that run, and 32 KiB by default at
2,000 logs per node. After four leader changes, 32 KiB hold 12 Kafka producers. The node's budget was almost unused.

The rule was made for the Go client, which fails over within 2 s and registers again. A Kafka client can need 30 s or more.

## Fix

The quota of a log with Kafka producers is now at least 1/16 of the shares that the leader's node does not use, or of a follower's free budget if that is less.
Its leader checks every 10 s whether it must return that memory. A lower quota is committed only when the log exceeds it, so a changing amount of free memory causes few entries.

Only the leader's choice of the quota changes. Replicas execute the same command as before, and no quota can cause a duplicate.

With 20 librdkafka producers and a leader frozen for 12 s, 10 stopped before the fix. None did in three runs after it, and each of the 2,300 records was stored once.

| Rejected without building | Reason |
|---|---|
| Keep Kafka producers for minutes above the quota | New producers would get `BUSY` for as long, and nothing would bound the batches of former leaders. |
| Accept any sequence from an evicted producer | A later batch could overtake a failed one, and KafkaJS's retries, which have new timestamps, would be stored twice. |

## Cost and limit

Departed producers stay in memory and in checkpoints for longer. Borrowing ends when the producers fill half of their budget, which is the sum of the shares:
64 MiB by default, or about 100,000 pairs of producer and log without a leader change. A log above its share then evicts as before.

Tests: `TestProducersAboveTheShareOfTheirLogContinueAfterAFailover`, `TestIdleLogKeepsRecordProducersUntilANodeNeedsTheMemory`.
