# relays-2: a frozen relay stops forwarded calls for 13 s

- **Found by** the independent test of the group and forwarding fixes; a regression of c335ede. With only the peer port to the leader blocked, a node
  took a tunnel although direct gRPC worked. When the relay froze, its forwarded appends failed for 13 s.
- **Cause:** the health of a relay was checked only when the tunnel was opened. Afterwards only gRPC's keepalive timeout ended the tunnel.
- **Fix:** `dialTunnel` closes the tunnel once the relay fails that same check, and the next attempt takes another relay. It prefers relays that share a
  log with this node, because only those can be suspected. This also covers a link that is cut on all ports.
- **Safety:** the calls under way end as on any broken connection. The rules of their retries are unchanged.
- **Rejected, not built:** preferring the direct connection while it answers. A cut connection stays `Ready`, so that needs a probe with a timeout of its
  own, and it does not help while all ports are cut.
- **Cost:** one check per open tunnel every 50 ms. A false suspicion of a relay gives a write that cannot be repeated an unknown outcome.
- **Limits:** see [relay-link](bug-relay-link-unmonitored-tunnel.md).
- **Test:** `TestForwardingLeavesAFrozenRelay`.
