# The catalog and node identity

## Problem

Nodes must agree on which logs exist and where their replicas are, yet nothing on the data path may wait for that
agreement, and a node that restarts with an old view must not do harm.

## The catalog is an ordinary log

Options: a separate Raft state machine with its own snapshots, or an ordinary log whose records are deltas. We chose the
log. A conditional append at `expected_offset` is a compare-and-swap on the whole catalog, so any node can validate a
change against a version and commit it, and repair, snapshots and verification work for the catalog unchanged. The price
was that the log was never trimmed: about 130 bytes per created log, and twice that per move. [scale.md](scale.md) describes
the later trimming, and what replaced the distribution and the copying described below.

A proposal that times out is repeated with the same bytes. If its offset is taken, the leader compares that record with
the proposal, which carries a nonce. So a retry cannot report "already exists" for the caller's own change.

Only the leader reads the log. Other nodes long-poll it for deltas, or get the whole state if they are far behind. States
are immutable, so the server resolves a name with one atomic load. Each delta copies the maps, which is linear in the
number of logs; deltas therefore carry up to 1,000 logs. Creating 2,000 logs on three local nodes, leaders included, took
0.23 s (one run, data on tmpfs).

## What an old copy may do

The first idea was "delete whatever the catalog does not list". That loses data when the copy is older than the WAL. IDs
only increase, so a copy can instead prove a removal: the ID is below its counter and absent. The opposite hazard is
subtler. A founding replica starts with no WAL write, so a node that deleted it and then restarted with the previous copy
would create it again, empty, under an ID that has voted. Hence the copy is made durable before any replica is created or
removed. Deleted logs are exempt, so that a full disk can be freed.

## Founding

A cluster starts with one catalog voter and grows by ordinary membership changes. Founding with three voters at once
would have needed its own protocol for agreeing on the three. Growth took 0.25 s from `init` on three local nodes, and
`weir status` reports `degraded` until it is done.

## Lost and suspect disks

A disk that is known to have lost state gets a new node ID and a new subdirectory, in the same process. With 2,000 small
logs under 3,000 appends/s, an erased node was fully replicated again in about 4 s, and no append failed.

For a directory that is merely suspect (copied, or touched by `chown`), the plan was to replace each replica as well. We
rejected that before building it. With a rolling `chown`, node 1 would delete its replica for the replacement while node 2
becomes suspect, and the unanimous election that clears a suspicion could then never happen: a harmless command would cost
the log its majority. Instead the controller transfers each such log's leadership. Late votes count towards unanimity, so
the suspect replica is cleared and keeps its data: 7 s for 2,000 logs. Only a suspect learner, which has no vote, is replaced.

## Addresses

If all of the catalog's voters change address together, the catalog cannot form the majority that would record the
change. A node therefore announces its addresses to the `--join` nodes, which use them from memory meanwhile. The first
version ignored the answer to that announcement. In 1 of 4 runs under the race detector, two nodes then never learned the
leader's new address and stayed cut off from each other. Nodes now adopt the catalog in the answer, and fall back to
`--join` whenever no known address works.

## Recovering the catalog

A node's copy can be newer than its replica of the catalog's log, because the copy travels by another route. Recovering
from the replica alone would move the version backwards and reuse IDs. Recovery takes the newest copy of any running node,
and pads the log with empty deltas up to that version.

## Conditions in place of one version

The compare-and-swap on the whole catalog starved every slow writer. The controller reads the catalog, collects reports for 16 ms per 16
nodes, and then lost its commit to any change in between, without a message. With 25 changes a second on 60 nodes, no repair started in 20 s.
The same holds for a node 30 ms from the leader, and for a deletion or forced recovery that waits for a dead node's probe.

| Option | Verdict |
|---|---|
| The author compares what it names and retries | Rejected: it shortens the race to a round trip, which a distant node still loses every time. |
| A writer that has lost gets the next turn | Rejected, although it needs no rules: a build takes seconds beside a dead node, and would hold up repairs for that long. |
| The request carries the former values of what it names | Rejected: a log can leave a placement and return to it, and a stale end of a move would then drop a needed replica. |
| The leader queues the changes, and compares each with the deltas since its version | Chosen. It has those deltas for its followers anyway. |

Names alone were not enough, because builders also count things. Each of these is a case of `TestRebaseRefusesOnlyAConflict`:

- Two creations always name the same next ID, so the leader assigns the IDs again.
- Two revocations could remove the last admin, two creations could exceed a node's limit, and a decommissioning and a raised replica count
  could leave too few nodes. The leader repeats those counts.
- A topic is a set of logs, so an added or deleted partition conflicts with every change of that topic.
- A change must not follow the revocation of its author's token. Only that token counts, or steady revocations would starve all others.

A refusal must be final, but a full limit can be free again when a delayed first attempt arrives. So the refusal of a retry is committed, as an
empty delta with its nonce. A leader of v0.3.0 looks for a nonce only at the expected offset, so clients send conditions from cluster version 4 on. The
controller commits on its own node, and needs no version.

The controller has narrower rules. With those above, updates of one log's settings would starve that log's repair, and one conflict would
drop a thousand moves. It compares only the placement, copies it into the newest entry, and drops single moves.

| In virtual time, 25 changes a second, `--repair-after` 2 s | Before | After |
|---|---|---|
| 60 nodes: a repair starts beside creations, updates of another log, or updates of the repaired log | Not in 4 s, the test's limit | After 2.1 to 2.2 s |
| A node 30 ms away makes seven kinds of change within 8 s | No | Yes |

Changes of nodes still conflict with each other, and two changes of one log do. Each change costs the leader one more confirmation by a majority.

The tests are in `test/virtual/busy_catalog_test.go`. Half of the seeded runs change the catalog ten times a second.

Those runs found two more faults in their first hundred seeds. To confirm a suspect replica of the catalog, the controller moves the catalog's leader, at most
every 3 s. But that move replaces the controller and its timer, and each change starts a round, so the leader moved ten times a second and the replica never caught up.
A new controller now counts its start as the last election. And `weir verify` failed on a pooled connection in its backoff, just after the status had reached that
node on a new one. It now falls back in the same way.

An independent test raced calls at different nodes on real processes, while it froze the catalog's leader 17 times: 226 creations of one name, 114 deletions,
325 updates of different fields of one log and 153 creations of one token, beside moves and a decommissioning. Each name had one winner, and no update was lost. Without faults, a decommissioning
never succeeded together with a fifth replica (15 races), topics stayed whole (60), and four callers filled five nodes to at most their limit of 5,461 replicas.
