# upgrades-2: a new address of the catalog's only voter cuts off the other node

Found by the independent test of upgrades and everyday operations.
That node received no further catalog, and the status stayed healthy.

## Cause

Within one history, nodes only pulled the catalog, from the addresses in their own copy.

## Fix

A node that lacks the controller's version and has not polled successfully for 8 s says so in its report. The caller then sends its catalog.

## Cost

A whole catalog per round and change for a node that can be called and cannot call.

## Tests

`TestNodeLearnsTheNewAddressOfTheCatalogsOnlyVoter`.
