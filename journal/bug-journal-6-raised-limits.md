# journal-6: a leader follows the former limits after a raise

Found by the [review of the safety fixes](safety-review.md), by reading.

## Cause

The majority that confirmed a change of settings need not include the leader, which trusted a check of the catalog for 8 s. A trim that was
already proposed could commit even later. A replica that missed a raised window could be elected, and give keys the former one.

## Fix

The call also waits until a leader has the settings and has committed its control entries. A later leader trims only after a check
that began in its own term. Waiting 8 s in the command would not have covered a proposed trim.

A raised window needs the confirmation of every replica. Holding keyed appends until that check was rejected, because it would slow
every failover.

## Cost

A change is unconfirmed while its log has no leader, and a raised window while a replica is unreachable. The first trim of a new
leader waits for one round trip.

## Tests

`TestRaisedRetentionIsNotConfirmedWhileAnEarlierTrimMayCommit`, `TestRaisedWindowIsNotConfirmedWhileAReplicaMayLeadWithTheFormerOne`.
