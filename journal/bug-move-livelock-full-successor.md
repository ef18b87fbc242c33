# A move never ended beside a voter with a full disk

Found by a failed attempt at [frames-3](bug-frames-3-unchanged-window.md), which added one entry to a log. With any odd number of further
appends, of 1 or 3,000 bytes, the move of `TestLeaderThatCannotSaveAFinishedMoveTrims` reached term 118 in two minutes and added no learner.

## Cause

A leader that a move removes handed over to the first voter that stays. With a full disk, that node could not save the catalog, and so not
advance the move. It handed over a second later to a follower that it chose by its last index. Each cycle adds two entries, so it chose the
move's source every time or never.

## Fix

The source hands over only to a healthy node with free space, and otherwise changes the configuration itself. A shrink to one voter needs
that voter as its leader, so it accepts a degraded node, and waits while its disk is full.

## Cost

If no remaining voter is healthy, the source leads until it is removed.

## Test

`TestMoveBesideADegradedVoterEnds`. Two of its four cases with a full disk fail without the fix, and none with a slow network.
