# roster-2: KafkaJS consumers stop after two minutes without a coordinator (open)

- **Found by** the independent test of the fix of connect-1, also in v0.2.0. During a split of all nodes for 150 s, 6 of 6 consumers of a topic with one replica
  stopped after about 115 s, in two runs, and did not restart.
- **Cause:** KafkaJS makes six attempts at FindCoordinator for each broker, and then throws `KafkaJSGroupCoordinatorNotFound`, which is not retriable.
- **An attempt that was not merged:** an isolated node names itself as the coordinator, so that JoinGroup gets the retriable `NOT_COORDINATOR`. All 12 consumers resumed.
  That answer is false, and every client but librdkafka would get it. It was not tested with Sarama or with admin clients, and each earlier answer that was meant
  for KafkaJS alone [misled another client](bug-subscribers-5-isolated-bootstrap-server.md).
- **Test:** `TestKafkaJSFindsACoordinatorAfterALongSplit`, an expected failure.
