# journal-4: a block-level rollback loses appends (open)

Found by the review of the documented limits, and shown on real processes. A and B acknowledged 50 appends while C was down. A died, B's volume returned to a
snapshot, and B and C continued without them.

## Cause

Such a rollback leaves no trace on the disk. Only a peer can contradict it, and two kinds of reachable peer did not.

## Fixed cases

- Two followers exchange no messages of a log, so they were no witnesses of each other. Each heartbeat now has the WAL position that covers the node's messages to
  any peer. It stays constant while the logs are idle. The window that remains is one heartbeat, or one second if the witness restarts.
- A learner hid its log. It now names its last committed entry, and a restarted majority waits for reachable learners. Its uncommitted entries still do not count.

They cost 17 bytes per heartbeat, one WAL write per second on an idle peer of a busy node, and one more answer in elections during a move.

## What no rule can fix

`TestNoRuleSurvivesARollbackWithoutTrace` enumerates the states of three replicas. It finds a run without any disk fault and a run with such a rollback
after which B and C have equal disks. With A dead, P5 demands a leader in the first and P1 forbids one in the second. With a trace there is no such pair.

Evidence outside the volume was weighed, and not used:

| Evidence | Why not |
|---|---|
| The boot ID, the machine ID or the device's serial number | They also change at a reboot or when a volume is attached elsewhere, and need not change at a rollback. |
| The time since the last write | A long outage looks the same. |
| A counter on another volume or in a TPM | It would need a synchronous write for each acknowledgement, and a snapshot of the machine includes it. |
| Requiring every voter after each restart | A power loss with one dead node would stop all logs of that node. |

## Checked again for v0.4.0

The reason stands. A rolled-back volume is a state that the node really had, so its frames name the right log, history and position, and its seals and
manifest agree with them. The two runs of the model still end with equal disks. No recovery is recorded, so the lost offsets are used again.

An object store would be the first witness outside the nodes. It could show the loss of records that were uploaded, and supply them, but not
of those from the last seconds, and an election must not wait for it.

## Tests

`TestRollbackWithoutTraceIsWitnessedByAnotherFollower`, `TestHeartbeatAnnouncesThePositionOfMessagesToAnotherPeer`,
`TestRestartedMajorityYieldsToTheCommitOfReachableLearner`. `TestRollbackWithoutTraceOrWitnessLosesNoAppend` is expected to fail.
