# journal-11: a cluster without a replica of the catalog cannot be recovered

Found by the review of the documented limits, and shown on real processes. A single node that had lost its WAL exited, although its segments were intact.

## Cause

Joining needed the catalog's leader, and a recovery needed a running replica.

## Fix

The catalog's only voter waits with its directory unchanged. `weir log recover _catalog --yes` collects the copies of all running nodes, and begins a new
history with a new replica on the node that it calls. That also works on a node that never had a replica.

The design review had noticed that a catalog recovery ignored failed fetches. It now fails if a node identifies itself and sends no copy,
and it names the nodes that do not answer.

## Cost

None in availability. It needs cluster version 2. If every copy of the catalog is lost, names, settings and tokens exist nowhere.

## Tests

`TestCatalogIsRecoveredAfterItsOnlyVoterLostItsWAL`, `TestCatalogIsRecoveredOnANodeWithoutAReplica`, `TestCatalogRecoveryOmitsNoCopySilently`.
