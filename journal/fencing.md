# Fencing former owners: deletion and forced recovery

## The problem

In v0.1.0 the catalog decided that a replica no longer existed, and nothing made the replica stop. Directed tests on
that release (`test/safety/fencing_test.go`) showed:

| Steps | Result on v0.1.0 |
|---|---|
| Delete a log while two of its three replicas are cut off | The deletion succeeds. |
| Recover the catalog and a log on one node, append on the former majority, heal | The acknowledged append is in no log and is not reported. |
| Continue a read of the former history after the new one has grown past its offset | It continues without an error. |
| Two nodes lose their WALs and keep their stores, and a lagging third survives | Recovery keeps 1 of 9 records. |
| 16 callers create and delete their own logs | A creation misses a deadline of 9 s. |

## Deletion

Two designs were considered. Only the second was built.

- **A final entry in the log.** It is right in every Raft configuration. But it needs a new entry type, a flag in the
  checkpoint and a check in every read path, and a log without a leader could never be deleted safely, even with all its
  nodes reachable.
- **A mark in the catalog, then confirmations.** A node confirms only after its copy of the catalog is durable and the
  replica is gone. Deleting the replica alone is not enough: with an old copy, it would start again as an empty voter.

The price of the second is that the catalog does not know the Raft configuration during a move. A move from one replica
to another has one voter in the catalog and a different one in Raft, so a moving log needs every replica's confirmation.

The call probes the replicas before it marks the log. Otherwise a refused deletion would already have destroyed the
reachable replicas. The catalog's leader finishes a deletion whose caller has died. The power-loss sweep failed at its first
write because that job had been written but never started.

## Archives

Copying a dropped replica's records to an export file would take time and space in proportion to the log, inside the loop
that starts all other replicas. The store's files are moved instead. Only the entries after the last checkpoint are
copied, and the backlog limit bounds those. They are replayed whether or not they are known to be committed, because a
follower learns of a commit after the client does.

The first version renamed them. The power-loss sweep lost a segment at its 40th write: the simulated disk kept the source
directory's change and dropped the destination's. The files are now linked, the destination is synced, and only then are the old
names removed.

The manifest doubles as the fence. A node archives as soon as it learns of a recovery, before its catalog is durable, and
the manifest keeps an old catalog from starting the replica again.

A wrong guess: an inherited store belongs to *any* former node ID that a recovery dropped. After a second WAL loss, that
rule archived the only copy of a live log. `TestRecoverKeepsTheRecordsOfASoleReplicaThatLostItsWAL` found it.

## Two catalog histories

A version alone cannot order two histories, and the former majority usually has the higher one. Every version now comes
with a history ID, and the recovered history wins. The survivor derives the need for a new history from its forced Raft
term, so a crash between the forcing and the record cannot leave two histories with one ID.

- Making every node of the replaced history join again as an empty one was rejected. It would take the majority from logs
  that were never recovered and are intact.
- Telling an ancestor from a diverged copy by its version was rejected. The survivor can commit a delta that the former
  majority replaced. So every change of history archives whatever the new catalog does not list.
- Both sides assign log, node and replica IDs. The recovery skips a range of each, which is simpler than adding the history
  to every Raft message and client request.
- The replaced side may have moved a replica away and deleted it, while the recovered catalog still lists it. Two such
  replicas would start empty and form a majority. They get an empty archive, and the log waits for `weir log recover`.

The sides meet through either controller's poll of all nodes, and through any node's poll for catalog changes. The peer
handshake does not carry the history, so a partition that heals only on the peer port does not end it. A request with a later
recovery generation is refused but does not stop the log, because any reader could otherwise stop it.

## Readers

The generation comes from the replica, not from the node's catalog. A dropped replica can answer for a moment after its node
has learnt of the recovery, and would label former records as new. Stored cursors need no generation: they are entries of
the log, so a surviving cursor follows only surviving records. The danger is a later update from a consumer of the former history.

The recovery offset is the survivor's known commit point, which is low after a restart, and 0 after a divergence. Readers then
get an error that they may not need.

## The longest history

A replica's commit point is not comparable with a store's end: a restarted follower can hold more in its WAL than it knows
to be committed. The node therefore replays its entries without writing them, and a store wins only beyond that end.

## Other former owners

| Case | Result |
|---|---|
| A cut-off leader is moved away, is decommissioned, or is removed by lowering the replica count to 1 | Raft's joint consensus already fences it. |
| A deposed controller | Its deltas are conditional on the version. Across histories its calls are now refused. |
| Retention is raised while a majority of the log is cut off | The call succeeded although that majority could not know the new limit. It now fails. |
| A recovered log is deleted while its former majority is still cut off | Those replicas would have been deleted on return. A tombstone now makes them archives. |
| A deletion is delayed in the network until the name is used again | `log_id` in the request refuses it. |

## Not covered

At cluster version 1 the catalog cannot record any of this, and lost nodes keep the version from rising. Deletion then still
waits for its confirmations, and nodes infer a log's recovery from the removal of all voters but one. Readers get no
generation, a forced deletion keeps no archive, and two catalog histories are not told apart.

## A successor that starts during a recovery

Erased nodes join again as soon as the catalog is recovered, which is when the operator recovers the other logs. A node that started between a recovery's plan and its commit counted as a returned replica, and the
command was refused: `TestRecoverySkipsServersThatHaveNotJoined` failed in 2 of 40 runs on a busy machine. Ignoring such a node would be wrong, because it may have inherited a longer store. The node now plans the recovery
again, with all its checks, as a repeated command would. Then 80 of 80 runs passed. A returned replica is still a refusal.
