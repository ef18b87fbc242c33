# audit-1: a leader that missed a move and a raised retention removes records

Found by an independent check of clients' histories. With only the gRPC port blocked, a log without a limit lost 142 of 200 acknowledged records.

## Cause

Before a trim, a leader asks a majority of the log's voters for a newer catalog. It took those voters from its own catalog, which is the
outdated part. It and a former voter were a majority of the old set, and had no node in common with the majority that confirmed the raise.

## Fix

The check needs a quorum of the replica's Raft configuration, and fails if that has other voters than a catalog entry without a move.

A new replica always comes from a newer catalog, so only a lower replica count can turn the nodes that missed a raise into a majority. A rule
that removes unreachable nodes first was written and dropped: its test passed without it, because the placer already does that.

[Fetching the catalog over the peer port](bug-journal-7-former-majority.md) is no fix by itself. It begins after 8 s, and the test loses
a record before that.

## Cost

During a joint configuration, a trim needs an answer from both majorities.

## Tests

`TestLeaderThatMissedAMoveAndARaisedRetentionKeepsTheRecords` fails 6 of 6 runs without the fix. `TestShrinkingLogRemovesUnreachableNodesFirst`
keeps the placer's order.
