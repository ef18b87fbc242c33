# subscribers-2: one cut link stops the calls that a node forwards over it

- **Found by** the independent test of consumers. With the link between a group's coordinator and a partition's leader cut, no commit succeeded in 105 s,
  and HTTP reads on the coordinator's node got 504. Both logs kept their leader and majority.
- **Cause:** a node forwarded only over its direct connection. The calls to the catalog's leader had the same fault, so that node could create no log either.
- **Fix:** both kinds take `Cluster.SelectConnection`. While the target is suspected or the direct connection has failed, it returns a connection through the
  `Tunnel` call of a third node, as the Go client has. The next call after the link's return is direct again, and the append stream of the tunnel ends.
- **Safety:** a relay copies bytes and repeats nothing. The producer, send time and fencing token of a forwarded write are unchanged, and so are the rules of its retries.
- **Rejected, not built:** forwarding a call twice. The second node would have its own retries and deadline. Tunnels for the controller's calls and for `weir status`,
  which must see the failed link.
- **Result:** in the finder's script with TLS, running and starting consumers of all four libraries read and commit, and HTTP reads get 200 on every node.
- **Cost:** a node that has called a dead leader tries to open a tunnel to it a few times per second, until 30 s after its last such call. No protocol changes.
- **Limits:** a call that is under way when the link is cut can still time out. A node that shares no log with the leader has no heartbeats from it, and
  changes its path only once the connection's keepalive and connect timeouts have passed.
- **Tests:** `TestForwardingBypassesAFailedLinkToTheLeader`, `TestCatalogCallsBypassACutLinkToItsLeader`, `TestWritesThatATunnelDelaysHaveNoEffect`,
  `TestAppendWhoseTunnelBreaksIsStoredOnce`, `TestForwardingLeavesTheRelayOnceTheLinkHasReturned`.
