# records-4: a leader whose gRPC port nobody reaches keeps its logs

- **Found by** the independent check of clients' histories. A firewall rule dropped the leader's gRPC port, and no append succeeded in 40 s.
- **Cause:** elections follow the heartbeats of the peer port. The controller saw the fault, but its transfers and repairs are gRPC calls to that leader.
- **Fix:** each second, a node asks one follower to call it back, with the existing `RelayCalls` and an empty list of transfers. If the peer answers that its call
  failed, the node asks all its followers. If none reaches it, it transfers each log to a follower that has answered, and whose port therefore works.
- **Safety:** the only action is an ordinary leader transfer, and silence is no evidence. Under a rule on all nodes nobody answers, and the controller takes no part.
- **Failed attempt:** asking any peer, also without a leadership, kept needless connections open. `TestStatusIncludesReplicasThatOnlyOtherNodesReach` showed it.
- **Rejected, not built:** a verdict of the controller, which cannot tell the node's fault from its own. Checking only once the controller's calls stop,
  because a quiet round takes 5 s.
- **Result:** in the finder's script, appends resumed after 3.4 to 3.5 s in three of three runs.
- **Cost:** two small calls per node and second, and up to two more open connections. No protocol changes.
- **Limits:** the node must still reach a follower's gRPC port, so a rule that also blocks its outgoing calls moves no leader. Neither does one for clients alone,
  which Go clients bypass through a tunnel.
- **Tests:** `TestLeaderWithoutAReachableGRPCPortIsReplaced`, `TestOtherFaultsOfGRPCPortsMoveNoLeader`. `TestLeaderWithoutGRPCInEitherDirectionIsReplaced` shows the
  first limit, and is expected to fail.
