# early-creation: a log that is created right after a restore waits for an operator

Found by a test in virtual time, in 20 of 20 runs.

## Cause

A restored node takes a replica as new only if the first catalog that the leader confirms to it lacks that replica. Any other may have had
state that the copy lacks. The node repeats its question every 500 ms, and a log that was created in between was suspect.

## Fix

That rule stays, because a weaker one could lose appends. A creation probes all nodes anyway, and a node now answers whether it still awaits
that confirmation. The creation waits up to 1.5 s for those, then avoids them, and fails with `UNAVAILABLE` if a majority of a log would be on them.
A wait in the recovery was rejected: another client could still create a log first.

## Cost

Creations take 1.5 s longer while a restored node is starting.

## Tests

`TestLogThatIsCreatedRightAfterARestoreIsAvailable`, `TestCreationIsRefusedWhileRestoredNodesAreStarting`.
