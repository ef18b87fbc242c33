# Starting consumers stay on an isolated bootstrap server (open)

- **Found by** the independent test of consumers: KafkaJS read nothing while its first bootstrap server was isolated (A), nor did some Java and librdkafka consumers of a
  topic that was created during the isolation (B).
- **Causes:** A: KafkaJS changes its bootstrap server only if connecting fails. B: `checkIsolation` looked only at partitions, and an unknown topic has none.
- **Fix of B:** an isolated node closes the connection also for unknown topics. All Java consumers now read.
- **Open part of B:** one or two of six librdkafka consumers still read nothing, in two of four runs. The suspected cause, not confirmed, is that they repeat
  FindCoordinator at the isolated node, which keeps answering (`TestIsolatedNodeClosesAFindCoordinatorConnection`). Closing there was not tried.
- **Failed attempt at A:** closing the connection at ApiVersions. KafkaJS retries the same server after FIN, and changes it only after RST.
- **Fix of A:** a node that is starting, or is isolated and knows no leader, resets the connection at version 2 of ApiVersions, which KafkaJS sends.
- **Cost:** a client of that version cannot list the brokers at such a node.
- **Open:** a node that knows any leader must bootstrap that log's clients (P5), and ApiVersions names no topic. KafkaJS would leave it only after
  metadata with a guessed leader, which was not tried.
- **Tests:** `TestIsolatedNodeClosesAMetadataConnectionForUnknownTopics`, `TestIsolatedNodeWithoutLeadersRefusesToBootstrapKafkaJS` (the virtual network does
  not distinguish RST from FIN), and `TestKafkaJSCanLeaveAnIsolatedNodeThatLeadsAnotherLog` for the open case.
