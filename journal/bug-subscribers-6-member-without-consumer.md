# subscribers-6: a change of coordinator during a rebalance leaves a member without a consumer

- **Found by** the independent test of consumers: one consumer joined, one left, and the group log's leader moved. Three consumers had four members, and read nothing for 45 s.
- **Cause:** a new member learns its ID only when its JoinGroup succeeds, but any store of the group included it. After `NOT_COORDINATOR` the consumer joined under another ID,
  and the next coordinator waited for the first.
- **Fix:** during a rebalance, the stored group omits each dynamic member that has not yet used its ID, and is then stored as `PreparingRebalance`. Such a member has received
  no assignment, so it loses no position. A stable group is stored whole. The format is unchanged.
- **Rejected by reasoning:** Kafka's `MEMBER_ID_REQUIRED`. It needs a table of pending IDs, and KafkaJS 2.2 keeps an ID only after a successful join.
- **Result:** in one run each of eight deployment steps with leader transfers and kills, the longest pause of Java, librdkafka and franz-go groups with default settings fell
  from 72–97 s to 3–8 s. No library skipped a record.
- **Cost:** a change of coordinator between the joins and the assignment repeats the joins, if the generation has a new member.
- **Limits:** a member stays until its session timeout if its join response is lost but the leader's assignment is stored. So does one whose LeaveGroup gets `NOT_COORDINATOR`,
  which KafkaJS does not repeat. Each change of coordinator restarts that timeout, so a KafkaJS group paused for 65 s in the run with the fix.
- **Tests:** `internal/server/kafka/group/failover_test.go`.
