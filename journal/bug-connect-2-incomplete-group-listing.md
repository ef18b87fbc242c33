# A listing of consumer groups omitted groups without an error

- **Found by** the independent test of Kafka clients at isolated nodes, also in v0.2.0. With one cut link, a client that began at one end listed 4 of 8 groups in all 425 calls (A).
  While the group logs had no leader, every listing was empty (B).
- **Causes:** clients join the ListGroups responses of the brokers that Metadata names. A: Metadata omitted a suspected node unless it led a requested log.
  B: ListGroups skipped a log that the node did not lead, even if no node led it.
- **Fix of A:** Metadata keeps a suspected node that leads a group log, or belongs to a suspected majority of one without a known leader.
- **Fix of B:** ListGroups waits up to 5 s until the leader of every group log has answered, and otherwise returns `COORDINATOR_LOAD_IN_PROGRESS`. So it does for a leader without `--kafka-address`.
- **Rejected:** one lookup for the requested logs and the group logs. A suspected coordinator would no longer count as an offline replica, so a client would stay at a node that cannot learn the leader of that replica's log.
- **Checked** with Java, librdkafka, KafkaJS and franz-go: all list 8 of 8 groups with a cut link, and with a killed, frozen or isolated former coordinator. All report an error without a majority.
- **Cost:** an isolated node cannot tell whether the others have a majority, so a listing that includes it reports an error, or takes longer. While a node suspects another, its Metadata
  response can wait a further 250 ms for the leader of a group log, and a frozen coordinator stays listed until its successor is known.
- **Limit:** as with Kafka, a listing is not atomic. It can miss or repeat a group whose coordinator moves between the client's requests, or to a broker that the client's cached metadata lacks.
  During leader transfers, 358 listings were complete and 4 reported an error.
- **Tests:** `TestGroupIsListedThroughANodeWithoutALinkToItsCoordinator`, `TestGroupIsListedThroughANodeWithoutALinkToItsOnlyReplica`, `TestListingFailsWhileAGroupLogHasNoLeader`,
  and `TestGroupIsListedWithoutItsFormerCoordinator` for the ordinary failover.
