# records-3: a leader with a stalled disk and one cut link is never replaced

Found by an independent test. The link between the leader and one follower was cut, and then the leader's fsyncs hung or took 2.5 s. Both followers
were healthy and connected, but no append was acknowledged until the leader was killed.

## Cause

A stalled leader hands over or steps down only for a quorum of followers that it reaches itself. The follower that it still reached refused the other's
pre-votes, because the leader's node answered.

## Fix

A pre-vote shows that its sender is alive and has no leader. While pre-votes arrive, a follower treats its leader as failed if that node is degraded, its fsync
or apply takes a second, and a quorum is responsive, not stalled and [not full](bug-transfers-2-election-with-a-full-voter.md). It follows the leader until a pre-vote is won. The rules for votes are unchanged.

The leader could instead step down for any healthy follower. That was not built: if the other follower is dead, no successor can be elected, and reads would stop too.

## Cost

A voter that restarts while its leader is stalled can cause an election instead of a hand-over. A follower of v0.2.0 still refuses.

## Tests

`TestStalledLeaderWithACutLinkIsReplaced`, `TestLeaderWithoutOneFollowerIsReplacedOnlyIfThatHelps`. In the original script, appends resume after 1.2 and 1.5 s.
