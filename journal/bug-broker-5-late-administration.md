# broker-5: a delayed DeleteTopics or AlterConfigs destroyed later records

Found by the independent test of the Kafka listener. librdkafka's DeleteTopics timed out at a frozen node. The topic was deleted through
another node, created again and filled. The first node resumed and deleted it. A timed-out `retention.ms=1000` likewise overwrote a later -1.

## Cause

The node started a request's timeout when it read the request, and resolved names in the latest catalog.

## Fix

A Kafka request states no send time, so the node bounds each place where one can wait.

| Place | Bound |
|---|---|
| The network | A TCP keepalive ends a connection after 6 s of lost packets, so no retransmission arrives later. |
| The socket's buffer | The node records when it, or a connection's reader, did not run. A request that it reads within 1 s afterwards counts as having arrived before. |
| A pause of the node, and the wait for the catalog | Together 3 s after the arrival, including the vain waits of the connection's earlier requests. |
| The connection's queue | The request's timeout, down to 1 s, or a minute if it has none. |

A deletion or extension is decided by the catalog from which it takes the topic's ID, and a change of configuration by the catalog on which
it commits. DeleteGroups, OffsetDelete, the removal of a static member and a commit without a generation are decided under the group's lock.

The first attempt allowed 3 s in all, and two keepalive probes. The independent test of disks found three regressions: half of 100 pipelined changes
failed on a healthy cluster (disks-1), as did 40% of one request for 500 topics (disks-2), and 5% packet loss reset a third of the idle connections in a minute (disks-3).

Rejected by reasoning:

- `TCP_INFO` has only the time of the last segment, which any later request replaces.
- Refusing a request if the topic has changed since the connection's last one would fail every long-lived admin client. It also misses a later change that sets the present value.

Not covered: a request that a proxy holds, one whose client gives up within the bound, and one that is lost together with an earlier
response, because TCP sends no keepalive while data is unacknowledged.

## Cost

A change fails with `REQUEST_TIMED_OUT` after 3 s without the catalog's leader instead of 5 s, and in the
first second after a long pause. An idle connection exchanges one packet a second.

## Tests

`TestKafkaChangesThatWaitedInAFrozenNodeHaveNoEffect`, `TestChangeThatWaitedForTheCatalogHasNoEffect`, `TestWaitBehindALongPollEndsOnlyAShorterTimeout`, `TestChangesThatKeepProgressingDoNotExpire`,
`TestLateAdministrativeRequestChangesNoOffset` and `TestLateRemovalOfAnInstanceKeepsItsMember`.
