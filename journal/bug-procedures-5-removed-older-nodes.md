# procedures-5: a former majority on v0.2.0 never stops once the cluster version is 3

Found by the independent test of the operator's tools. Two lost nodes were decommissioned, and the version rose without them.
They returned on v0.2.0, and kept acknowledging appends to a deleted log on a whole network.

## Cause

Only the catalog tells a node that it was removed, and v0.2.0 cannot decode one of version 3.

## Fix

Each node keeps its last catalog from before a rise in `catalog.upgrade`, and returns that to a caller with an older program.
It shows every removal that allowed the rise, so the old nodes archive their replicas and ask to be upgraded.

Sending the current catalog with the label 2 was rejected: an old node drops the new fields and passes its copy on, so an upgraded
member could adopt it and stay at version 2.

## Cost

One more file. It helps only if the old nodes reach a node that followed the catalog up to the rise and still has its directory.

## Tests

`TestOlderProgramGetsACatalogThatShowsItsRemoval`.
