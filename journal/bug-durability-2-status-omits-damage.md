# durability-2: the status is `healthy` after a repair has failed

Found by the independent durability test, in 2 of 2 runs on real processes. After one byte of a sole replica is damaged, reads of that
record fail with "being repaired from another replica", and `weir verify` fails. `weir status` and `weir log describe` show no problem
10 s later.

## Cause

`scrubReplica` only logged the failure and counted it in `weir_store_scrub_failures_total`. Nothing remembered the damage, so the status
had no cause for it, and only another read or the next scrub, at least an hour later, repeated the repair.

## Fix

A store records each range that a scrub could not repair. The entry ends when the frame verifies, expires or is removed, or with the store.
The status reports `damaged-records` for the node and calls the log degraded, and `weir log describe` names the replica.

Every 5 s the node asks its peers again for one such range of each log, and scrubs the log only if that frame then verifies. Otherwise a
repair that failed during a peer's restart would leave the cluster degraded for an hour. A request for damage that the peer has recorded
too starts no scrub there. The read's error no longer claims that a repair is running.

One flag per log, set and cleared by the end of a scrub, was rejected: a slow background scrub that has passed the frame before it was
damaged would clear it, and retention could not.

## Cost

One request per damaged log and peer every 5 s. The entries are not durable: after a restart, the status is `healthy` until a read,
`weir verify` or the scrub finds the damage again. A node of v0.2.0 reports none.

## Tests

`TestStatusReportsDamageAfterAFailedRepair` and `TestFailedRepairIsRetriedWhenAnIntactReplicaReturns`.
