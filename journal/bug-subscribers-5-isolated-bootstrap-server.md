# Starting consumers stay on an isolated bootstrap server (open after a reconnection)

- **Found by** the independent test of consumers: KafkaJS read nothing while its first bootstrap server was isolated (A), nor did some Java and librdkafka consumers of a
  topic that was created during the isolation (B).
- **Causes:** A: KafkaJS changes its bootstrap server only if connecting fails. B: `checkIsolation` looked only at partitions, and an unknown topic has none.
- **Fix of B:** an isolated node closes the connection also for unknown topics. All Java consumers now read.
- **Second fix of B:** 3 and 4 of 18 librdkafka consumers still read nothing in 40 s. By the protocol log of one, it repeated FindCoordinator at the isolated node,
  which answered each with an error after 5 s. The node now closes the connection instead. All 18 read, in each of five runs; one that asks that node first takes 5 s longer.
- **Failed attempt at A:** closing the connection at ApiVersions. KafkaJS retries the same server after FIN, and changes it only after RST.
- **Fix of A:** a node that is starting, or is isolated and knows no leader, resets the connection at version 2 of ApiVersions, which KafkaJS sends.
- **Cost:** a client of that version cannot list the brokers at such a node.

## A node that leads another log

Such a node must bootstrap that log's clients (P5), and ApiVersions names no topic. All 4 KafkaJS consumers of another topic exited, and its 3 producers stored nothing.
KafkaJS discards a Metadata response with any error, so it never learns of another broker.

- **Fix:** if the first Metadata response to KafkaJS lacks a leader, the isolated node sends a redirect: no error, only the brokers that it suspects, and none of the named topics.
  KafkaJS then asks those brokers. A listing of all topics, which an idempotent producer requests, keeps them with leader -1. All these clients now work, and start as fast as those of the other libraries.
- **Rejected, by KafkaJS's source:** a guessed leader refuses a part of a send, which triggers [kafka-log-6](bug-kafka-log-6-kafkajs-rewind.md). With leader -1 for a named topic,
  a consumer can fetch nothing until its metadata expires, after 5 minutes.
- **Failed attempt:** recognizing KafkaJS only by version 2 of ApiVersions and version 6 of Metadata. Java 2.0.1 sends both: `partitionsFor` returned null in 3 of 40 calls, and
  `describeTopics` found no topic in 1 of 5. With the further condition that ApiVersions has correlation ID 0, none did.
- **Cost:** another client that meets all three conditions gets the redirect too, and may take the topic for absent. franz-go limited to Kafka 2.0 is a candidate, and was not tried.
- **Ordinary faults:** running and starting producers and group consumers of librdkafka, KafkaJS, Java and franz-go continued after a kill, an isolation and a freeze of the
  catalog's leader, and after a kill of two nodes of three. With KafkaJS's defaults, all 40 consumers of two runs read every record, but two of KafkaJS
  paused for over 70 s across three faults. After one isolation of 15 s, the longest pause among 36 running KafkaJS consumers was 10 s, against 36 s before the fix.
- **Also seen:** KafkaJS consumers that call `commitOffsets` still lagged at the end of two of three runs, and one exited at a commit with an old generation. They repeat the commit
  at the former coordinator until they crash and restart, which took 34 s after a transfer of the coordinator without this fix too.

## Open: a KafkaJS client that connects again

`disconnect()`, which a crashed consumer calls, forgets all brokers but the bootstrap server. The next connection has no ApiVersions request, and KafkaJS crashes
again at each closed Metadata request until the isolation ends.

- **Failed attempt:** a redirect for any connection that begins with version 6 of Metadata. The consumer then read. But Sarama with `Version` 2.0 and without `ApiVersionsRequest`
  sends the same, and reported that the topic does not exist in 7 of 20 calls, against 0 of 20. A wrong answer is worse than the wait.

## Tests

`TestIsolatedNodeClosesAMetadataConnectionForUnknownTopics`, `TestIsolatedNodeClosesAFindCoordinatorConnection`, `TestIsolatedNodeWithoutLeadersRefusesToBootstrapKafkaJS`
(the virtual network does not distinguish RST from FIN), `TestKafkaJSCanLeaveAnIsolatedNodeThatLeadsAnotherLog`, `TestOnlyAFailedBootstrapOfKafkaJSIsRedirected`,
and `TestReconnectedKafkaJSCanLeaveAnIsolatedNode` for the open case.
