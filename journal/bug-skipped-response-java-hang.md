# skipped-response: an isolated node omits one response, and a Java producer hangs

- **Found by** the independent check of Kafka clients' histories. Java logged `CorrelationIdMismatchException`, and those producers stopped at the next failover.
- **Cause:** after refusing to answer Metadata, the node closed the socket in another goroutine. Meanwhile it could write the response to a pipelined Produce.
- **Fix:** the writer itself closes the socket after any request that it cannot answer.
- **Test:** `TestNoResponseFollowsAnUnansweredRequest`.
