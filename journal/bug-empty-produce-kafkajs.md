# empty-produce: KafkaJS resolves sends that were not stored (open)

Found once by the independent history check of the Kafka clients, at 960f7cf. After a node was killed, a producer with overlapping sends had 99 of them
resolve without an offset within 3 s, many in under 1 ms. The check reported 68 lost records. No other producer lost one.

## Likely cause

This comes from reading KafkaJS 2.2.4, and was not confirmed. `refreshMetadata` assigns a node ID to `seedBroker`, which a concurrent reconnection may have
replaced meanwhile. A broker can then be listed under an ID that is not its own. `sendMessages` finds no partitions for it, sends a Produce request without
topics, and takes the empty response for success.

## Next

No fix has been tried. The node could close the connection at such a request, so that the send is retried or fails.
`TestProduceWithoutTopicsIsNotAcknowledged` shows only the node's part, and is expected to fail.
