# A default franz-go producer hung after a burst

- **Found by** the independent test of the Kafka listener, with 200 MiB for 90 partitions.
- **Cause:** franz-go builds requests of up to 100 MiB, Kafka's default limit. The node closed the connection above its own, and the client repeated the request.
- **Fix:** the node reads such a request partition by partition. It discards the batches that have no room, and answers them with a retriable code.
- **Cost:** the client sends those batches again. A request takes no more memory than before.
- **Tests:** `TestOversizedProduceRequestGetsAResponse` and `FuzzRequest`.
