# procedures-4: `log recover` cannot repair an inherited store

Found by the independent test of the operator's tools. The command failed with "node=1 is not a peer", beside an intact replica.

## Cause

A node connects only to the nodes that share a log with it, and a node that has joined again may have no replica.
The test of operator-3 missed it, because its nodes shared the catalog.

## Fix

The survivor lists the sources as peers for the duration of the repair. The sources already admit a node that lists them.

## Cost

None known.

## Tests

`TestRecoveryRepairsFromANodeThatSharesNoLog`.
