# durability-2: the status is `healthy` after a repair has failed (open)

Found by the independent durability test, in 2 of 2 runs on real processes. After one byte of a sole replica is damaged, reads of that
record fail with "being repaired from another replica", and `weir verify` fails. `weir status` and `weir log describe` show no problem
10 s later.

## Cause

From reading the code: `scrubReplica` only logs the failure and counts it in `weir_store_scrub_failures_total`. The status has no cause
for damage.

## Why it is open

No fix has been tried. The status could report each log's last `DamageError` until a clean scrub, or a trim that removes the damage.

## Test

`TestStatusReportsDamageAfterAFailedRepair` is expected to fail.
