# seed-failures: two of about 10,000 seeds fail

Found by seeds 1 to 10,000 of `TestSeeds`, on the code of d3a431a. The two failures have different causes.

## Seed 3926: the status calls a working log unavailable

One node was cut off, and another had been back from a power loss for 4 s. The log took every append, but the status
called both nodes unreachable, in 4 of 10 runs.

### Cause

The status took the state of its pooled connection for the state of the node. The peer port has its own connections,
which return sooner. In the seed, the pooled connection waited for its next retransmission.

Linux ends such a connection after 3 s, which the simulated network does not model, but the reconnection has the same
fault: after one attempt has timed out, gRPC fails every call at once until another succeeds. On real processes, 6 of 9
outages of 6.5 to 10 s ended in a wrong status. Three outages of about 1.5 s did not.
The fix of [seeded-2](bug-seeded-2-stale-connection.md) repeats the call on the same connection, so it covers neither.

### Fix

If the pooled call has failed or has used half of its timeout, and the node answers heartbeats, the call is also made on
a new connection. The first response counts. That covers every survey, and the relay for a node that shares no log with
the target. The relay's next hop starts at the same instant, so that a silent new connection does not delay it.
Seed 3926 then passed 40 of 40 runs, and the real processes 9 of 9.

Probes and changes keep to the pooled connection. A command such as `weir log recover` can still find a node unreachable
in these seconds.

### Cost

A peer that takes over half of the timeout gets a second connection and reports twice. A survey waits its whole timeout
for a peer whose gRPC port drops packets, where it failed at once after the first 6 s. A suspected node costs nothing.
In an independent test of such a peer, the status and most commands took about 2 s longer, and `weir log recover` up to 4 s.

### Test

`TestStatusCountsAReturnedNodeDuringTheBackoffOfItsConnections`. Without the fix, each of its four cases failed 20 of 20 runs.

## Seed 6366: virtual time stops

The goroutine dump shows no goroutine that spins, and one that waits for a `sync.Mutex`. A tunnel's relay had failed
before it accepted the call. gRPC retried the call transparently inside `Recv`, and reconnected while it held the
stream's mutex. The tunnel's `Send` waited for that mutex, so the virtual time that the reconnection needed never passed.
In real time the wait ends with the connection attempt, so only tests were affected. 150 more runs of the seed did not
repeat it.

### Fix

`Tunnel` calls end their transparent retries with the first `Send`, which now precedes the first `Recv`.
`grpc.WithDisableRetry` does not affect transparent retries.

The Go client's `AppendStream` also sends and receives concurrently, and is unchanged. No run has stopped there.

### Cost

A tunnel that its relay refuses fails, and its caller dials again.

### Test

`TestRefusedTunnelEndsWithoutATransparentRetry`, which failed 20 of 20 runs without the fix.
