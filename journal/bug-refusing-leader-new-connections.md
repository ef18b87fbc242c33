# refusing-leader: a new Go client cannot reach a leader that refuses new connections

- **Found by** the seeded whole-cluster runs. The leader kept its open connections and so its leadership, and every append of a new client timed out.
- **Cause:** the client tried a tunnel, but the relay opened a new connection for it, which was refused too.
- **Fix:** a relay whose dial fails passes the tunnel on over open connections, with the caller's token: to the catalog's leader, to the relay of the controller's batch,
  and to the target. The controller's calls keep those open. The target serves the tunnel like an accepted connection, under the same limits and with TLS from end to end.
- **Rejected, not built:** suspecting such a node. A firewall rule on all nodes would then stop the connected clients too. Keeping a connection between all pairs of
  nodes, which a large cluster cannot afford.
- **Result:** on three processes with iptables, `weir append` took 0.15 s with REJECT and 1.2 s with DROP, which is the relay's dial timeout. Before, it took 9 s or failed.
- **Cost:** such tunnels share the connections and the tunnel limit of the catalog's leader. No tunnel to a suspected node is passed on, so a crash adds no load there.
- **Limits:** the path needs upgraded nodes, and may end when the catalog's leader changes. Kafka clients have no tunnels.
- **Test:** `TestNewClientReachesALeaderThatRefusesNewConnections`.
