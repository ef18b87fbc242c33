# seeded-2: the status calls a running node unreachable

Found by the seeded test of whole clusters. One disk was full, and another node had been back from a power loss for 5 s. The
status called a log unavailable that took every append.

## Cause

A power loss closes no connection. The called node's pooled connection failed at its next use, and one failed call counted as an unreachable node.

## Fix

The queries that decide whether a node is reachable are repeated once after `UNAVAILABLE`. That also covers `weir log describe`,
`weir verify` and the survey of `weir log recover`.

## Cost

A second call to a node that refuses connections or is starting. The timeout is unchanged.

## Test

`TestFirstStatusAfterAPeersPowerLossReachesThatPeer`.
