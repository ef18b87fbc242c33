# roster-3: a listing omitted the groups of a coordinator that had moved behind a cut link

- **Found by** the independent test of the fix of [connect-2](bug-connect-2-incomplete-group-listing.md), in 3 of 3 runs on real processes, and in v0.2.0. With one link cut,
  a group log's leadership moved from the third node to one end. New clients at the other end listed 6 of 8 groups without an error, for 26 s and more.
- **Cause:** `FindLeaders` trusted the local replica, which the new leader could not inform. Metadata therefore omitted the suspected coordinator.
- **Fix:** while a node suspects another, it also asks the leader that it knows, and takes a later term. Under random faults, 0 of 5,438 listings were then incomplete, against 16 of 2,925.
- **Cost:** during that time, Metadata takes one more call to each leader, and up to twice 25 ms if one of them is silent too.
- **What it left:** [a longer wait stalled producers](bug-finale-1-slow-metadata.md), so nothing was confirmed at a round trip of over 25 ms, and the
  unconfirmed leader was used as if it were confirmed.

## The second fix

Omitting a broker claims that it coordinates nothing. Metadata now makes that claim only if the leader of each group log with a replica on it has named
itself. Otherwise the suspected replicas stay listed, so a client either reaches them or reports an error. The timeout then decides availability, and no
longer correctness.

| Timeout | Result | |
|---|---|---|
| 25 ms always | Beyond that round trip, a dead node stays listed, and every listing fails until its replicas are replaced | Rejected |
| A confirmation in the background, cached for a second | That second has the original bug | Not built |
| 250 ms if the request names no topic, as the admin clients' do, and otherwise 25 ms | Producers wait no longer than before | Chosen |

- **Cost:** beyond those round trips, a suspected replica of a group log stays among the brokers.
- **Tests:** `TestGroupIsListedAfterItsCoordinatorMovesBehindACutLink`, `TestDistantNodeListsACoordinatorThatHasMovedBehindACutLink` and
  `TestDistantNodeListsGroupsBesideADeadNode`.
