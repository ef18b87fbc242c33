# ledger-1: the Go client appends to another cluster

- **Found by** the independent check of acknowledged appends: after another cluster took a dead member's address, 4 of 12 logs
  were acknowledged and read there.
- **Cause:** the fix of field-1 covered only calls between nodes. The client rotated its lookups over all sessions.
- **Fix:** an append stream names its node's cluster. The client adopts that of a server given to `New`, ends a session with any
  other, and sends the ID with each call (`client/cluster_binding.go`). It still follows a cluster that is founded again at all its
  servers' addresses.
- **Cost:** one header per call. After a new founding that leaves one of its servers dead, a client must be restarted.
- **Limits:** nodes before v0.3.0 name no cluster. A new client cannot tell which of its servers is the wrong one; TLS with a CA per cluster can.
- **Tests:** `TestClientStaysInItsClusterWhenAnotherTakesAMembersAddress`, `TestLogIDOfFormerClusterNamesNoLog`.
