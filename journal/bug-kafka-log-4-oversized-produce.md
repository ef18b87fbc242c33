# A default franz-go producer hangs after a burst (open)

- **Found by** the independent test of the Kafka listener, with 200 MiB for 90 partitions.
- **Cause:** franz-go builds requests of up to 100 MiB. The node closes the connection above its limit, and the client repeats the request.
- **No fix was tried.** One would read such a request partition by partition, and refuse the excess with a retriable code.
- **Test:** `TestOversizedProduceRequestGetsAResponse`, an expected failure.
