# relay-link: a node keeps a failed tunnel whose relay it does not suspect (open)

- **Found** during the fix of [relays-2](bug-relays-2-frozen-relay.md).
- **Symptom:** a node forwards through a tunnel, and the link between the relay and the leader fails too. Forwarded calls time out until gRPC's keepalive
  ends the tunnel, although other relays work. By the code, the same holds for a frozen relay that shares no log with the node, and also if only the
  peer port to the leader is blocked, where calls were direct before c335ede.
- **Cause:** the node monitors the relay's heartbeats, not the tunnel.
- **Fix:** none tried. It needs a probe of each path from end to end, whose timeout must not close a tunnel that is only slow.
- **Test:** `TestForwardingLeavesARelayThatHasLostItsLinkToTheLeader`.

## An attempt that was not merged

Each tunnel was probed from end to end, and a silent one was replaced once another path answered. On real processes no append failed, against 3 without it, in two runs each.
But a probe overtook the data of a slow upload, so the rule could not be shown to spare slow links. A new test of a slow upload through a tunnel failed with and
without the change: in one trace the tunnel stayed open and carried the payload twice, for an unknown reason.
