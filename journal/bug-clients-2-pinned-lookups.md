# clients-2: a client resolves names only at a cut-off node

- **Found by** the independent test of the clients: after a rolling restart, a client's only session was with a node that was then cut off. Every append to a new log timed out.
- **Cause:** lookups connected to other nodes only if there was no session at all.
- **Fix:** each lookup that fails temporarily, or has an outdated answer, connects one more known node.
- **Test:** `TestClientResolvesNamesBeyondAnIsolatedNode`.
