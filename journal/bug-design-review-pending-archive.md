# A decommissioning finished before the node had made its archive

Found by the design review, by reading. An operator erases a node once it has left the cluster.

## Cause

The node reported only finished archives. It decides on an inherited store after it has confirmed the catalog, and a full disk delays
any archive.

## Fix

The node also reports a store that awaits its archive, or the decision on one.

## Cost

Such a node stays until it has disk space, or is stopped.

## Tests

`TestDecommissioningWaitsForAPendingArchive`.
