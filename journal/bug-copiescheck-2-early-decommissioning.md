# copiescheck-2: a decommissioning ended while its node held the last intact copy

- **Found by** an independent test of the [held stores](held-stores.md), copiescheck-2. They had caused it.
- **Symptom:** a node with 200 ms fsyncs left the cluster with 200 MB held, of which the store had a damaged object.
- **Cause:** the controller used a report of no archives from before the removal of the replica. After a restart, one report could also precede the holding of the stores.
- **Fix:** the removal of a replica from a reachable node outdates that report, and a node reports stores without a replica as pending.
- **Test:** `TestDecommissioningWaitsForTheCheckOfItsObjects`, with slow fsyncs.
- **Not chosen:** waiting for an unreachable node too. It can neither check nor report, and a dead node must be removable at once.
