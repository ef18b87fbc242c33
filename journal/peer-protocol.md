# Peer protocol and the witnessed WAL position

## Problem

Raft here sends no periodic messages, so a dropped message is never repaired by chance: the transport must
announce every loss. Sending must not block a shard. A node that returns with an old disk must be stopped
before it votes.

## Connections

At first each node dialed its own control and replication connection and only wrote to them. Between real machines
half of the packets were then bare TCP acknowledgements. The replication connection that the lower node ID dials now
carries both directions. The other node waits 100 ms for it and otherwise dials a one-way connection, which it gives
up when a shared one arrives. That fallback keeps one-way partitions one-way. Control connections stay separate,
because only a dialer sees a refused port. Rejected without a test: turning off `TCP_QUICKACK`, which can stall a
sender whose congestion window is full of small segments. Sharing cut the packets per append, the
client's included, from 8.9 to 6.6 (2,000 appends/s over 2,000 logs, three nodes on loopback, one run each).

A shard encodes into its own buffer and copies whole frames into the peer's queue, whose writer sends all
that has accumulated in one system call. `BenchmarkAppendDelivery` (1 KiB appends, loopback, one frame in
flight, one run on a busy 32-core machine) gives the time from `Send` to the peer's handler:

| Appends per frame | Per append |
|---|---|
| 1 | 37 µs |
| 16 | 4.4 µs |
| 128 | 1.8 µs |

Each frame costs goroutine wake-ups and system calls on both ends. Decoding allocates twice per message: the
entry slice and the payload copy.

## A full queue

Closing the connection on overflow is simplest, but it discards up to 16 MiB that was about to arrive.
Instead the queue refuses new frames until the writer has taken the old ones, and then sends a reset frame
in band. Every new connection begins with the same frame, so overflow, reconnection and restart are one
mechanism. The limit covers all logs of a peer, so one log's burst can make the others probe again.

## Witnesses

- A peer's record is compared with the position **at start**, not the current one. A rolled-back node writes
  as soon as it starts and would soon pass the witnessed position.
- That alone would accuse a healthy node whenever it reconnects, since its peers have by then seen higher
  positions. So the record includes the boot epoch that announced it, and only another epoch counts.
- Handshakes do not update the record. If they did, a delayed handshake of a dead process could relabel the
  live process's positions as those of an earlier one, and a healthy node would discard its disk.
- Heartbeats carry no position. They vouch for nothing, and persisting a witness advances the local WAL, so
  two idle nodes would keep each other writing forever.
- The transport holds back all traffic until the check has passed, heartbeats included. A node that is
  waiting for witnesses thus stays suspected, and no caller can forget to wait.

The residual case: every witness is unreachable for the first second, or crashed before it persisted its
table. A witness that returns later still stops the node, unless the node has meanwhile written past the
witnessed position and restarted again.

## Wrong guess

The first version replaced a peer's address with the one advertised in its handshake. A node that listens on
`0.0.0.0` would have overwritten a working address with a useless one. The advertised address is now only a
fallback after a failed dial, and a wildcard host is replaced by the connection's source address.
