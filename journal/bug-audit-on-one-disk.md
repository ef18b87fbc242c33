# audit-on-one-disk: audit events left with their node

**Found by** the review of the journal, and by an independent test, runbooks, which replaced machines and saw `weir audit` succeed without their events.

**Cause.** An event was only in the files of the node that recorded it.

**Fix.** Three holders keep copies of every kind but refusals: the staying nodes with the lowest IDs, those of the catalog's replicas first. A node sends each new event to each holder once.
At its start, to a new holder, and after any failure, it sends all events and copies of that kind. So no node stores what it has sent, and the events outlive any sequence of single replacements.
A listing removes the duplicates, and so does the rotation of a file, which now keeps the latest 2 MiB instead of renaming it. Otherwise an old history would displace newer copies.

| Option | Why not |
|---|---|
| A replicated log | A forced operation happens without a majority |
| The object store | It is optional |
| The recorder's two successors by ID | Their own successors need the copies next, so the events spread to every node. IDs also ignore zones |

**Tests.** `TestAuditEventSurvivesTheLossOfOneDisk`, `TestAuditEventSurvivesTheDecommissioningOfEveryNode`, `TestIsolatedNodeCopiesItsEventLater`, `TestRepeatedOldCopiesDisplaceNoNewerOne`.

**Cost.** A destructive change or a trim waits for a second disk, up to 1 s, but not for a suspected node. A holder stores up to 16 MiB more, and syncs for each batch of copies. A start sends up to 32 MiB to each holder.

**Limits.** The holders keep the latest 2 to 4 MiB of a kind for the whole cluster. The removal of a node does not wait for its copies, so it loses an event that the node could send to no holder.
