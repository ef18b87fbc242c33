# field-2: a node never joins through a DNS name of several addresses

Found by the independent test of scenarios from other systems' bug reports. An empty node whose address came first asked only itself, and
`weir cluster init` then founded a second cluster.

## Cause

A connection by name reaches the first address that accepts, and the pool kept it.

## Fix

Each use of `--join` resolves its names and calls every address: joining, the check of `cluster init`, and the fetches of the catalog at a start or a recovery.

## Cost

One more lookup per name and attempt.

## Test

`TestEmptyNodeJoinsThroughANameWhoseFirstAddressIsItsOwn`.
