# seeded-1: one full or hung disk stops a log whose other replicas are slower

Found by the seeded test of whole clusters. The leader's disk filled while both followers had fsyncs of 60 ms. Every append got
`busy` for as long as that lasted, and the status did not call the log unavailable. With a hung disk, the log stopped at its backlog limit.

## Cause

A leader handed over, or stepped down, only for healthy nodes. Beside its own fast disk both followers were degraded. That verdict
also moves their leaders to the fast node, so one full disk could stop every log.

## Fix

If no healthy follower is eligible, a leader accepts a degraded one that has space and delays of less than a second. It does so only if its own
disk is full, or its fsync or apply takes a second and four times as long. Such a follower also counts for a step-down. The choice of a
successor affects no answer, because it must still win an election.

## Cost

One more transfer when the fast node recovers.

## Tests

`TestUnwritableLeaderIsReplacedByADegradedFollower`, `TestHungLeaderIsReplacedWhileADegradedFollowerNeedsItsWAL`. Without the fix,
13 of 45 seeds of the action `lasting-fault` failed, and with it none of 150.
