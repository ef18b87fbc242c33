# roster-3: a listing omitted the groups of a coordinator that had moved behind a cut link (partly open)

- **Found by** the independent test of the fix of [connect-2](bug-connect-2-incomplete-group-listing.md), in 3 of 3 runs on real processes, and in v0.2.0. With one link cut,
  a group log's leadership moved from the third node to one end. New clients at the other end listed 6 of 8 groups without an error, for 26 s and more.
- **Cause:** `FindLeaders` trusted the local replica, which the new leader could not inform. Metadata therefore omitted the suspected coordinator.
- **Fix:** while a node suspects another, it also asks the leader that it knows, and takes a later term. Under random faults, 0 of 5,438 listings were then incomplete, against 16 of 2,925.
- **Cost:** during that time, Metadata takes one more call to each leader, and up to twice 25 ms if one of them is silent too.
- **What remains:** [a longer wait stalled producers](bug-finale-1-slow-metadata.md), so nothing is confirmed at a round trip of over 25 ms.
- **Tests:** `TestGroupIsListedAfterItsCoordinatorMovesBehindACutLink`. `TestDistantNodeListsACoordinatorThatHasMovedBehindACutLink` is the expected failure of the rest.
