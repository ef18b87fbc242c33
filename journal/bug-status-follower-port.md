# status-follower-port: the status calls a log unavailable whose follower has no reachable gRPC port

Found by a developer who looked for other causes of [seed 3926](bug-seed-failures.md), and shown on real processes. A
firewall dropped the packets to one follower's gRPC port, and the other follower was killed. The log took every append,
but `weir status` called it unavailable and exited with status 1.

## Cause

The status counted only replicas that answered a call, although replication uses the peer port.

## Fix

A leader reports the voters that it replicates to and whose disks are neither full nor hung. If a log would otherwise
seem unavailable, the status and `weir log describe` ask that leader again, and count the unreachable replicas that it
still names. Its first answer can precede the followers' failure by the survey's whole timeout. The node is still
reported as `unreachable`. Recovery, moves and `weir verify` do not use these reports.

An empty `stall_cause` alone would not do: v0.2.0 reports none, and it does not show a full disk under an idle log.

## Cost

`ReplicaStatus` has the new field `writable_follower_ids`. A leader of v0.2.0 omits it, so its logs keep the fault. The
second survey takes 50 ms, or up to 2 s more if the leader is reached through a relay. A follower that freezes or loses
power behind a port that refuses connections counts until its leader suspects it.

## Test

`TestStatusCountsAFollowerWithoutAGRPCPortOnlyWhileItWorks`. Without the fix, its case `working` failed 20 of 20 runs.
The other cases require `unavailable` once that follower has failed.
