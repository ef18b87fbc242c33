# Cluster version

## Problem

v0.2.0 adds entry kinds, checkpoint fields and catalog fields. A v0.1.0 node stops on an unknown entry or checkpoint
version, and stops following the catalog at an unknown delta. In a rolling upgrade, a new leader must therefore write the
old formats until the last node is upgraded. Catalog format 1 is a fixed sequence of fields, so it has no room even for
the version itself.

## Who decides

| Option | Verdict |
|---|---|
| Each leader negotiates with its followers | Rejected: a replica can later move to an old node, which then receives the stored entries. |
| An operator command | Rejected: the safety fixes that need new formats would stay off by default. It would allow a downgrade after the last node. |
| Each node records its version in the catalog | Rejected: format 1 has no field for it, and the record outlives a downgrade. |
| The controller raises it from the reports of one round | Chosen. It costs one field in a report that exists, and an old node's absent field reads as 1. |

The rise and each join are conditional appends on one catalog version, so an old node cannot join between the reports and
the rise. A node that is downgraded within that one round can no longer read the catalog, and must be upgraded again.
A dead node holds the version back until it is decommissioned. A replaced node ID does not.

The version restricts writers only. A follower can receive a new entry before its copy of the catalog has the rise.

## Catalog format 2

Tagged extensions after each format 1 value would have been a second hand-written encoding, so format 2 is protobuf. Below
version 2, `Delta.Encode` decodes its own output and compares it with the delta. A field that format 1 would drop is thus
refused without a check for each field.

## Trial

Four secured v0.1.0 nodes with 40 logs were upgraded one by one. With three upgraded, the version was 1, `weir status` named
the fourth, and that node served a log and listed a token that new nodes had created. The version rose 0.7 s after the
fourth node's restart. A v0.1.0 node was then refused at its join, and v0.1.0 did not start on an upgraded directory.

## Rolling upgrades from one release

v0.3.0 could run beside both earlier releases. That took about 450 lines, and three known issues had no fix, because an old node neither
records nor obeys a forced operation: [journal-8](bug-journal-8-cluster-version-1.md), older-nodes and
[backups-6](bug-backups-6-version-2-recovery.md). v0.4.0 rolls only from cluster version 3. An older cluster stops.

| Option for that stop | Verdict |
|---|---|
| Each node rewrites its catalog to the new version | Rejected: applying a delta depends on the cluster version, so a node that lags would compute another state than its peers. |
| A node waits until every member runs the new program | Rejected: one lost node would block the upgrade, and a single restored directory could not open. |
| Refuse the start beside an older member, refuse older peers, and let the catalog's leader commit the rise at once | Chosen. The rise stays an ordinary delta, and needs only a majority. |

The check at the start is not a safety measure, since a silent member may be old. It keeps the directory unchanged for an operator who tries a rolling
upgrade. Safety comes from the peer handshake. A hello has no room for a new field, so protocol version 2 is version 1 under a number that older
programs refuse. The first idea was that a node switches for good once it sees that number. But a node with an outdated catalog of version 2
would then have cut the nodes of v0.3.0 off from every upgraded one. So a node answers in the version that it is offered, and remembers per peer
what to offer.

The plan was to move catalog format 1 and WAL format 1 into `migrate`. Neither can be converted: the deltas are records in a hash chain that lagging
nodes still read, and only the WAL's recovery knows which frames count. Their decoders stay, and the catalog's encoder went. The inference of
unrecorded forced operations stays too, without its catch-up state, because a directory that missed one at version 1 would otherwise delete its records.
Only the stamp is converted, by one atomic replacement.

`TestOlderClusterStopsForItsUpgrade` runs the procedure and both mistakes on the programs of v0.1.0 and v0.2.0. The archive of v0.3.0 was last
written at 44f84c64, and no format changed between that and ffa0747, apart from the temporary `*.run` files.
