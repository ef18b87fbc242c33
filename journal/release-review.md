# Review before the first release

This review read what [speed-review.md](speed-review.md) left open, and then each commit after 4545000, for lost
acknowledged data, wrong answers, broken invariants and hangs.

## Recovery, joins and leader balancing

| Finding | Fix | Test |
|---|---|---|
| One damaged WAL frame cost a single-replica log its whole history. The segments survived, but `weir log recover` found no replica and advised deleting the log. | The command asks the nodes that joined again for their stored records. A new replica there installs a checkpoint derived from them. | `TestRecoverKeepsTheRecordsOfASoleReplicaThatLostItsWAL`, `lost-wal-of-sole-replica` |
| A former majority that restarted after a recovery of the catalog could become a second cluster. It asked the catalog's voters in turn, so one silent voter gave it time to elect its own leader, which it then followed. The docs promised an end "once they read the catalog". | A node asks all voters and `--join` at once, for up to 1 s, before it starts its replicas. | `TestFormerMajorityThatRestartsFollowsTheRecovery`, which failed 3 of 3 runs without the fix |
| An announced address that the catalog never recorded overrode the recorded one until the process ended, also after the node had returned to the recorded one. | It expires after a minute. | `TestAnnouncedAddressThatIsNeverRecordedExpires` |
| A forwarded join of an empty node named no cluster, so a node of another cluster at the leader's former address would admit it. | The forwarding node adds its cluster ID. | Read, not tested |

The derived checkpoint has the index `generation << 40`, above every index of the former replica. All earlier producers then
count as evicted, and a retry gets `PRODUCER_EXPIRED` instead of a second copy. Log time resumes one window before the expiry of
the newest idempotency key, so keys stay. Cursors and retention marks exist only in checkpoints, and are lost.

The catalog changes before the checkpoint is written. In the other order, an interrupted command would leave a sole voter's
state under a replica ID that the returning majority could assign next.

A wrong guess: that any restart of the former majority splits the cluster. With every other node answering or refusing, the
first poll precedes the first election, and the test passed without the fix until one voter was silent.

Not fixed, and documented: a former majority that is only cut off, or that starts while no other node answers, cannot be
stopped. Fencing it later needs a recovery count in the catalog, because two histories then share version numbers. A cluster
of one or two nodes cannot recover from the loss of the WAL of its catalog's only voter.

Read without a finding: 161c6b5, leader balancing and draining, batched joins, the replacement of a machine, the return of a
replaced one, and a copied directory that runs beside its original.
