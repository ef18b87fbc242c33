# procedures-1: `log recover` keeps a store without its first segment

Found by the independent test of the recovery procedures. The log began at offset 6,715, and the replica that had the earlier
records was deleted without an archive.

## Cause

Without a WAL, a store begins at its first file, and the choice of the survivor compared only the ends.

## Fix

A store without a replica's state may begin above 0 only if the log's retention or another replica's first offset explains that.
Otherwise the command refuses it. With `--from`, the reported offset is the first missing one, so the other replicas archive the rest.

## Cost

A store that was trimmed by a retention that has been raised since needs `--from`, and its consumers get an error. The system's own
logs are not checked, because they are trimmed without a retention.

## A sole replica

The first fix exempted it, because it has no other copy to protect. On a real node without its WAL and first segment, `log recover --yes` then reported
"from offset 272 on" for a log that had lost offsets 0 to 27, and `weir verify` passed. The manifest now records trims, so the exemption is gone.

A read of the lost offsets named retention as the cause. The recovery's two offsets cannot tell a lost record from one that was kept and
trimmed later, so the catalog now also records the survivor's first offset, and a read below it says that the record was lost. That includes
offsets that retention had removed before the loss, as in the command's report. A node of v0.3.0 would drop the field, so a recovery below
cluster version 4 does not set it (lost-first-records).

## Tests

`TestRecoveryRefusesAnInheritedStoreWithoutItsFirstSegment`, `TestRecoveryRefusesASoleStoreWithoutItsFirstSegment`,
`TestRetentionOrAReplicaExplainsTheStartOfAStore`.
