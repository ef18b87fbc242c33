# bucket-7: a restore failed while the store answered SlowDown

- **Found by** an independent test, bucket-7. With 600 logs and 100 requests a second, 16 of 16 restores failed.
- **Cause:** each of 256 concurrent requests gave up after 5 attempts in about a second, and one failure discards the plan.
- **Fix:** a read-only store repeats a 429 or 503 for as long as the store has answered any of its requests in the last 10 s. An outage still ends the plan.
- **Rejected:** the same for the node's own store, where steady uploads would hide a prefix that is always refused; and a shared adaptive concurrency, which such a prefix would lower for all uploads.
- **Cost:** an outage that begins during a plan is reported up to 15 s later.
- **Test:** `TestRateLimitSlowsAReaderAndAnOutageFailsIt`.
