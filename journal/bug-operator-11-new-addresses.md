# operator-11: a cluster that is copied to new addresses never starts

Found by the independent test of the operator's tools. Each node held a log of one replica, and waited for the others without a limit.

## Cause

Only answers at the catalog's addresses counted, and a node announced its new address only after that wait.

## Fix

The node identifies and counts the nodes at the `--join` addresses too. A first test also showed that `weir log recover _catalog --yes` at a waiting node
reported a recovery when it had only ended the wait. It now performs one.

## Cost

The copies then wait for `weir log recover`, see [journal-5](bug-journal-5-restored-majority.md). The report's script expected no command. It was
replaced by one that runs it, and also reads the logs of one replica.

## Tests

`TestClusterIsRestoredAsDocumented`, `TestLostNodesReturnAfterADocumentedRestore`.
