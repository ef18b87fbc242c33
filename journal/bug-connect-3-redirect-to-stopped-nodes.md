# New KafkaJS clients are redirected to nodes that are down (open)

- **Found by** the independent test of Kafka clients at isolated nodes, as a cost of [an unreleased fix](bug-subscribers-5-isolated-bootstrap-server.md). Two nodes of three were down
  for 5 s, and the survivor led a log with one replica. A new idempotent producer's `connect()`, `createTopics`, `describeConfigs` and `listGroups` failed with `ECONNREFUSED`.
  With v0.2.0, they retried for about 10 s, and succeeded. Nothing is lost, and no answer is wrong.
- **Cause:** these calls begin with a listing of all topics. `redirectBootstrap` replaces its `LEADER_NOT_AVAILABLE` by the suspected brokers, one of them as the controller.
  The node cannot tell stopped nodes from a majority on the other side of a network partition.

Each attempt ran once in both cases:

| The listing gets | Two nodes restart | One node is isolated |
|---|---|---|
| The redirect (kept) | The four calls fail. | They succeed. |
| No error, all brokers, and the node as the controller | `listGroups` fails. | `createTopics` and `describeConfigs` fail. |
| No redirect | They succeed. | All four fail, and so does `fetchOffsets`. |

In every variant, `listTopics`, `describeCluster` and a subscription by pattern fail at the isolated node.

- **Decision:** the redirect stays, because the old bug was worse. A cluster with a healthy majority must serve its clients, and they failed for as long as one node was isolated.
  Now they fail only while the majority is down, where they failed after 10 s anyway.
- **Not built:** holding the response for 10 s before the redirect. It would delay every start at an isolated node, and a client with a shorter `requestTimeout` would never leave it.
- **Test:** `TestNewKafkaJSClientIsNotRedirectedToStoppedNodes`, an expected failure.
