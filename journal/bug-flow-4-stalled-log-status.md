# flow-4: `weir status` exits with 0 for a log that cannot commit

Found by the independent test of flow control. One follower recovered by snapshot and the other was killed. Every append got
`busy`, and the status said `degraded` with no unavailable log. It was wrong in the states of flow-2 and flow-3 too.

## Cause

The status inferred availability from the replicas that answered, paused ones and learners included. Nothing asked whether the
leader commits.

## Fix

The leader reports a stall cause: its replicating voters form no quorum, an entry has waited 2 s for a commit, or appends have been
refused for lack of credit for 2 s without any being admitted. Such a log is unavailable, with the cause `stalled`. For a leader of v0.2.0,
the status discounts the replicas that have a transfer.

In the first version, any commit ended both periods. The independent test of this fix (progress-1) showed that trims, which need no
credit, then hid a log that refused every append.

`weir log recover` keeps its own test for a majority, because a stalled log has lost nothing.

## Cost

None.

## Tests

`TestLeaderReportsWhyItCannotCommit`, `TestTrimsDoNotHideALackOfCredit`,
`TestStatusIsUnavailableWhileALogWithALeaderCannotCommit` and
`TestLogWhoseQuorumNeedsARecoveringReplicaIsUnavailable`.
