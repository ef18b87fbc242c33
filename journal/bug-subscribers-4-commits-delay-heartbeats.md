# subscribers-4: commits to an unavailable partition expire the session

- **Found by** the independent test of consumers: with `auto.commit.interval.ms=1000` and one partition of four without a majority, a librdkafka consumer stopped reading
  all four after 60 to 80 s.
- **Cause:** a connection runs one request at a time, and each commit waited 5 s for that partition. The queue before each heartbeat grew without bound.
- **Fix:** the coordinator remembers the partitions whose latest cursor call timed out. An OffsetCommit or OffsetFetch with further requests behind it fails those at once,
  with the same retriable error. The last request of a queue waits as before, so it finds a recovery. Any answer of the partition ends the state, and so do 30 s.
- **Result:** in an outage of 120 s, Java, franz-go and librdkafka kept reading the healthy partitions, the last also with an interval of 50 ms.
  KafkaJS has [another reason to stop](bug-kafka-groups-3-unavailable-partition.md). None skipped a record.

| Rejected by reasoning | Why |
|---|---|
| Counting the 5 s from a request's arrival | A queued commit would have only one commit interval for its healthy partitions. A request that waits in the client has no arrival time. |
| Failing every request at once until a probe succeeds | A synchronous commit would use up its retries in an outage that it now survives. |

- **Cost:** a queued commit can fail for a partition that has just returned. If the connection's queue is never empty, that can last 30 s.
- **Limit:** a heartbeat still waits 5 s behind one commit, and once more for each further unavailable partition that is committed alone. A session timeout near 5 s can still expire.
- **Tests:** `TestHeartbeatBehindCommitsWaitsForOnlyOneTimeout` and `internal/server/kafka/group/timeouts_test.go`.
