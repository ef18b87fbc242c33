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
