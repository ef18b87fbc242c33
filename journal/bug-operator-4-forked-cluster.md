# operator-4: restored nodes serve an old history of a log that has moved

Found by the independent test of the operator's tools. Three restored nodes started before the two that had joined
since, and acknowledged offsets again although the log's current majority was intact.

## Cause

Suspect voters confirmed each other in a unanimous election, by the configuration in their copies. The catalog forked in the same way.

## Fix

As for [journal-5](bug-journal-5-restored-majority.md), a suspect quorum elects no leader. The catalog's recovery then adopts the newest copy, in which
the log has its current voters.

## Cost

An operator who recovers before starting the newer nodes gets their records as archives.

## Test

`TestRestoredNodesDoNotForkALogThatHasMoved`.
