# operator-5: `log recover` drops every cursor

Found by the independent test of the operator's tools. The survivor was receiving a snapshot.

## Cause

The salvage checkpoint began from an empty state, and replaced the replica's own.

## Fix

It takes over the replica's cursors.

## Cost

None known.

## Tests

`TestRecoveryKeepsTheCursorsOfASurvivorThatReceivesASnapshot`.
