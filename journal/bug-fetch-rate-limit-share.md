# Publishers above a rate limit slowed the Kafka consumers of their token

**Found by** reading, from a lead of an independent test, and shown only in virtual time. It came with the limit on fetches of [audit-gaps](bug-audit-gaps.md), and is in no release.
**Symptom.** At 10 requests per second, 40 fetches took 7.8 s instead of 3 while a publisher with the same token exceeded the limit. Nothing bounded the wait of a fetch.
**Cause.** A fetch polled the token's bucket, which the publishers' retries emptied first.
**Fix.** Fetches have a bucket of their own, and wait for it in order.
**Rejected.** Reservations in the shared bucket: a busy consumer would leave the appends nothing.
**Cost.** A token can make N fetches per second beside its N other requests.
**Test.** `TestAppendsAndKafkaFetchesOfOneTokenDoNotStarveEachOther`.
