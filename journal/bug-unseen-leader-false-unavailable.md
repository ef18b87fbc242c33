# unseen-leader: the status called a log unavailable that took appends

- **Found by** the seeded whole-cluster runs, with a leader that refused new connections. One cut link, from the called node to a needed replica, did the same.
- **Cause:** the status counted only the replicas whose nodes answered the called node itself.
- **Fix:** `weir status` and `weir log describe` ask again through a peer that does not suspect the silent node. If that peer cannot connect either, the call takes
  [the path of a tunnel](bug-refusing-leader-new-connections.md). The warning `unreachable` stays.
- **Rejected, not built:** trusting the followers that name a leader. They do not know whether it can commit.
- **Cost:** up to 1 s more while a node is silent but not suspected. A node of v0.2.0 relays nothing.
- **Test:** `TestStatusIncludesReplicasThatOnlyOtherNodesReach`. The seeds now also require progress beside a refusing leader.
