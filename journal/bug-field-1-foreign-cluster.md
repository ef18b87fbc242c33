# field-1: a node forwards calls to another cluster

Found by the independent test of scenarios from other systems' bug reports. When another cluster reused a dead node's address,
appends were acknowledged and stored there.

## Cause

Calls between nodes outside the `ClusterService` named no cluster.

## Fix

The connection pool adds the cluster ID to each such call, and a node of another cluster answers `UNAVAILABLE`. A probe for the
leader also compares the log's ID.

## Cost

One header per forwarded call. A foreign node of v0.2.0 or earlier ignores it, so only the probe's check applies there, and a
cached leader is not probed.

## Tests

`TestNoCallReachesAnotherClusterAtAMembersAddress`. It fails on 73651c4.
