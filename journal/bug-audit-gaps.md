# audit-gaps: rewinds and interrupted changes without an event, and fetches without a rate limit

**Found by** the review of the journal.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A crash lost the event of a change that had committed | The event was written after the call | A line with the result `Started` is on one disk first, and the result replaces it in a listing | `TestCrashKeepsTheEventOfTheChangeThatItInterrupts` |
| The same for a rewind | The same | That line is written while the update commits | `TestCrashKeepsTheEventOfARewindThatWaitsForItsCommit` |
| A rewind behind an update in flight had no event | The leader compared with the committed offset | It also reads the waiting and uncommitted entries | `TestRewindAgainstAnUpdateInFlightIsAudited` |
| Kafka fetches ignored a token's rate limit | Nothing counted them | Each counts, and waits for its turn, because Fetch has no error for that | `TestKafkaFetchesKeepTheRateLimitOfTheirToken` |

**Cost.** An administrative change begins one fsync later, and up to 1 s if no disk answers. A cursor update decodes the header of each uncommitted entry of its log. A rewind against an update that then fails is recorded too.

## Left open

A rewind can commit before any disk has its event, if the leader's disk is slow and no copy arrives. A crash then loses the event: `TestCrashKeepsTheEventOfARewindThatCommitsBeforeAnyDiskHasIt`.
Waiting for the event before the proposal was not built. An fsync between the check of the fencing token and its use would let an active consumer outdate the token of every attempt.
The leader also misses an update in flight whose payload it has evicted from memory. Both would end if the entry itself named the caller, and each replica recorded the rewind as it applied it.
