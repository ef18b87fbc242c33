# maintenance-1: a decommissioned node evicts its successor (open)

Found by the independent test of the operator's tools. In 3 of 3 runs, an old machine that still ran took its name back from a new
one that was restarting.

## Cause

A removed node ID whose name is in use counts as lost state, also after a decommissioning, and the join replaces an owner that
misses one call.

## Fix

Not reached. The decommissioning must be recorded in the directory.

## Cost

None yet.

## Tests

None yet.
