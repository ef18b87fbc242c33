# monitor-2: `weir log recover` forced the recovery of a log that committed (fixed)

- **Found by** the independent test of [the status of such a log](bug-status-follower-port.md), in 2 of 2 runs on real processes, and in v0.2.0. One follower was dead, and
  the other's gRPC port dropped packets. Appends succeeded, yet the command made the leader the only voter. No record was lost.
- **Cause:** it counted only the replicas that answer gRPC calls.
- **Fix:** its first and last checks also count the followers that the leader confirms. A leader of v0.2.0 confirms none.
- **Cost:** the command can refuse until the leader suspects a follower that has just become silent.
- **Test:** `TestStatusCountsAFollowerWithoutAGRPCPortOnlyWhileItWorks/working`.
