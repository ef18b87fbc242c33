# storage-8: one damaged byte makes a log of one replica unrecoverable

Found by the independent test of storage. No record was readable, and `log recover --from` found no replica.

## Cause

Unreadable idempotency keys stopped the replica, and recovery ignored stopped replicas.

## Fix

`log recover --from` starts the replica without the unreadable keys.

## Cost

A retry with a dropped key is stored again.

## Tests

`TestRecoveryStartsASoleReplicaWithUnreadableKeys`.
