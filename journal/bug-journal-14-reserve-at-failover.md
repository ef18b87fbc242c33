# journal-14: logs wait at a failover for a follower with a full backlog (open)

Found by the scenario of a full window at a failover. The needed follower's node backlog was full, it could neither apply nor install
snapshots, and the logs' uncommitted entries exceeded its reserve. Some logs then committed nothing. The bug is open.

## Cause

A new leader commits only when a quorum has all its entries. It cannot drop them, because it and the failed leader may have
acknowledged them. The follower's room returns only through apply or a snapshot.

## Fix

None is possible while the node's backlog is bounded. Even with those entries, such a follower has no credit for a new append.
Giving the reserve's slots to replicas with stopped apply was tried earlier, and starved the healthy logs of the node
([flow-control.md](flow-control.md#the-reserve)).

The status now calls these logs unavailable. They resume once the follower applies, or the failed node returns.

## Cost

None.

## Tests

`TestManyFullWindowsCommitAtFailover`, an expected failure, which also checks the stall cause and the resumption.
`TestFullWindowAtFailover` no longer resumes apply in any case.
