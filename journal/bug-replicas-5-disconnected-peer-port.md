# replicas-5: a node that was cut off on its peer port got no loan and no repair

- **Found by** an independent test, replicas-5.
- **Symptom:** a node lost all peer traffic and still answered gRPC. Its logs had no spare 75 s later, and stopped at a second fault.
- **Cause:** the controller took a node's health from its own report alone, which ignores its links.
- **Fix:** every report lists the peers that the node suspects. Suspicion is mutual, so a broken link is attributed to the end that more nodes
  suspect, and a node with two such links is unhealthy. Loans, repairs, the hold-down and placement all follow from that.
- **Rejected:** asking only the log's leader. One broken link would then move replicas at each change of leader, and the disconnected node would still be chosen for
  other logs' loans. A majority of all peers would miss a node that has lost only the other two voters.
- **Cost:** one map entry in a report for each suspected peer. A node of v0.4.0 sends none after its first report.
- **Limit:** a split whose sides are suspected equally often names no absent node.
- **Tests:** `TestNodeThatIsDisconnectedFromItsPeersGetsALoan`, `TestBrokenLinksAreAttributedToTheDisconnectedSide`.
