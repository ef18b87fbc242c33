# trims-1, trims-2, trims-5: a recovered catalog takes effect before its carry-over

Found by the independent test of the latest fixes. A node of the former majority accepted a token that it had revoked (trims-1), and
the recovered node trimmed 146 of 200 records by a limit that the majority had removed (trims-2). The transfer of the catalog over the
peer port had widened the first from a one-way partition to any that blocks gRPC. A node that restarted in that state started
no replica (trims-5).

## Cause

A node adopts the recovered catalog at once, but needs a call to its leader to repeat the revocations and raised limits. Until then it
authenticated by that catalog, and told a log's leader that it had nothing newer.

## Fix

The node keeps refusing the tokens that it knew as revoked. It refuses a leader's check of the settings while its catalog lacks a limit
that it has to carry over. A restart changes neither, because the durable copy stays the replaced one until the carry-over.
After a failed attempt, a restarted node starts the replicas that both histories list.

## Cost

A log whose majority is such nodes removes nothing meanwhile. That attempt delays their start by 10 s.

## Tests

`TestRevokedTokenIsRefusedBeforeItsCarryOver`, `TestLeaderDoesNotTrimBeforeARaisedRetentionIsCarriedOver`,
`TestNodeWithAPendingCarryOverRestartsItsReplicas`.
