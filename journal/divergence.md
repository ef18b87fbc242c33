# Finding diverged replicas

## Problem

After a loss of state that nothing detected, two replicas of v0.1.0 could hold different records at one offset while
`weir status` said `healthy`. Only `weir verify`, which reads all data, showed it. The voting rule removes every known
way into that state but one: a block-level rollback while all nodes that know better are unreachable.

## Options

| Option | Result |
|---|---|
| Raft alone: a follower notices a leader that contradicts a committed entry | Built, and kept because it is immediate. It is not enough: both histories can use the same term and the same indexes, since the rolled-back voter has forgotten its vote. |
| The running hash in every append | Not built. The hash exists only after apply, which trails the commit, and it would add to each message on the hot path. An idle log would never be checked. |
| The controller compares the hashes in the nodes' reports | Not built. It needs the catalog's majority, and adds work per log to the one node that already has too much. |
| Each pair of nodes compares the digests of the logs that it shares | Chosen. |

A digest is the applied index, the next offset and the running hash, which are in memory. Whichever replica has applied
more looks up the other's offset in its own stream; that position is usually still in the write buffer. A digest that has
matched is not sent again, so an idle cluster exchanges nothing.

With the comparison turned off, all six cases of `TestDivergedLogStopsWithinAMinute` fail. With it, each is found within
the 30 s that the test waits: 3 and 5 replicas, and a minority that is shorter, equal or longer.

## Why the whole log stops

The first idea was to replace the odd replica when a majority agrees. In the one remaining case that is wrong: the
minority holds the older acknowledged appends, and the majority is the side that lost them. Neither side can be dropped
without an operator, so every replica stops, and records that in its WAL. Otherwise the majority would serve again after a
restart without the minority.

Only members of the local configuration are compared, because after a forced recovery the former members differ by design.

## State other than records

The first digest covered only records, so histories that differed in cursors, producers, retention or members passed.
That state has no running hash, and a replica cannot look up its value at an earlier index.

| Option | Result |
|---|---|
| A running hash of all entries, in the checkpoint | Not built: a new replicated format, a common starting point after an upgrade, and a second hash of each payload. |
| A hash of the state, compared at equal applied indexes | Built. It covers idle logs, but the replicas of a busy log are never at one index. |
| The same hash after each entry with which log time passes a multiple of 10 s | Built for busy logs. All replicas choose the same entries, so a sample at another index is itself a divergence. |

A false alarm would stop a log, so the hash covers only what the simulator and `TestVersion1EntriesKeepTheirResults` already
require to be equal, and the term and configuration.
