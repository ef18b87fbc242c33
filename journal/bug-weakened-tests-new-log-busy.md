# A new log with a live majority answered `busy`

- **Found by** the lost-write tests, whose set-up once failed when it killed a follower 30 ms after the log's creation. b44a694 made them wait.
- **Cause:** a node that has not yet started its replica drops the leader's first message. The leader then knows no credit for it, and
  probes again after 150 ms. An append waits only 100 ms for credit.
- **Fix:** when an append lacks a quorum's credit, the leader at once probes the followers that have never reported any.
- **Cost:** one more message for each such follower. If its answer takes over 100 ms, the append still gets `busy`.
- **Tests:** `TestRequiredFollowerThatNeverReportedCreditIsProbedAtOnce`, and `TestNewLogAcceptsAppendsWhenItsOnlyAnsweringFollowerDies`,
  which failed 18 of 30 runs without the fix and none of 100 with it.
