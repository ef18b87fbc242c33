# The audit record of a change through Kafka had no address

- **Found by** the independent test of consumers: no `remote_address` after DeleteTopics.
- **Cause:** `beginChange` added the token to the context, but no peer.
- **Fix:** it adds the client's address, for all four requests that change topics.
- **Cost:** none.
- **Test:** `TestChangeCarriesOnlyTheClientAddress`.
