# clientcheck-3: publishers above a rate limit starved the Kafka consumers of their token

**Found by** an independent test, clientcheck-3. It came with the limit on fetches of [audit-gaps](bug-audit-gaps.md), and is in no release.
**Symptom.** A Kafka consumer stalled while publishers with its token exceeded the rate limit.
**Cause.** A fetch polled the token's bucket, which the publishers' retries emptied first.
**Fix.** Fetches have a bucket of their own, and wait for it in order.
**Rejected.** Reservations in the shared bucket: a busy consumer would leave the appends nothing.
**Cost.** A token can make N fetches per second beside its N other requests.
**Test.** `TestAppendsAndKafkaFetchesOfOneTokenDoNotStarveEachOther`.
