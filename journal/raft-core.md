# The Raft core

## Problem

A node holds thousands of logs, most of them quiet, and traffic over them is mostly unbatched. The core
must cost nothing when idle and about a microsecond per entry when busy. It also needs credit, pause and
snapshot hand-off inside the replication protocol.

## Library or own core

| | One unbatched 1 KiB entry, summed over 3 replicas, 2,000 logs | Allocations | Messages |
|---|---|---|---|
| go.etcd.io/raft v3.6.0 (earlier evaluation, 2 cores) | 21 to 25 µs | 23 to 27 | 4 to 8 |
| go.etcd.io/raft v3.7.0 (same evaluation) | 32 to 36 µs | 148 to 174 | 4 to 8 |
| `internal/raft` (`BenchmarkCommit`, 1 core, 5 runs on a busy machine) | 0.83 to 1.35 µs | 0 | 4 |

The rows come from different harnesses, so only the order of magnitude counts. None includes I/O or encoding.
The library also has no interface for credit or pause. We wrote our own core, about 2,400 lines, and keep the
library as a test oracle for quorums and configuration changes. `simulator.md` describes the proof.

## Decisions

**No heartbeats.** A timer runs only while somebody owes a response. The price is that a live node is no
proof of a live leader. A follower therefore queries its leader after a link reset, when it redirects a
client, when it receives a pre-vote, and while the leader is not a voter. The last case was not in the first
version; the simulator found it.

**A timeout sends a probe, not the entries.** Responses wait for fsync, so silence usually means a slow
disk, and resending megabytes to a stalled disk makes things worse. An empty append is answered without
waiting for entry writes. Each rewind starts a new epoch, so one loss causes one retransmission.

**The commit notice has no response.** An append that no other follows within 5 ms costs 6 messages, where
an acknowledged notice would cost 8. The next append's response confirms the notice, or a probe after 1 s.
The delay was later raised to 150 ms; see [append-cpu.md](append-cpu.md).

**Every response names (index, term), and the leader checks it against its own log.** A follower may take a
snapshot from any replica, even one in a later term than its leader. The alternative was to stamp snapshots
with the source's term. The check needs nothing from the transfer code, and makes the response after an
install an ordinary one.

**The shard writes the snapshot's WAL record.** If the apply engine wrote it, a crash could leave a new
checkpoint followed by a stale suffix, because only the core knows whether the suffix matches.

**The commit index is persisted only with a term or vote change.** Configurations take effect on append, so
safety does not depend on it. It must not cover entries of the same flush: a crash between the two writes
would commit the entries that were about to be replaced.

**Entry 1 is a configuration.** Otherwise a replica that is added later could checkpoint, and serve as a
snapshot, a prefix for which it knows no configuration.

**The first snapshot round is unpinned, later ones are pinned.** The first can take minutes, and would reach
any cap. Later rounds only close the gap. A paused follower that the quorum needs is not resumed early: its
apply is what is slow, so its transfer is marked urgent instead.

**Elections tolerate slow disks.** Pre-votes repeat every 50 to 100 ms, which is shorter than a stalled
fsync. A candidate therefore repeats its request within the same term, its timeout starts only when its own
vote is durable and doubles after each failure, and a replica that has just voted refuses other pre-votes.

**The sender waits for a congested peer.** The first version had only a per-log inflight window. That does
not bound 2,000 logs that share one 16 MiB send queue, and an overflow drops the frames of all of them.
Catch-up now yields at a quarter of the queue, and new appends at half. The thresholds are not measured.

## Known limit

A suspect replica's vote counts only in a unanimous election. That is no protection if its disk is rolled
back to a time when it was the log's only voter, since it is then unanimous by itself. Only the peers'
record of the node's WAL position reveals such a rollback.
