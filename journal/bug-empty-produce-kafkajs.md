# empty-produce: KafkaJS resolves sends that were not stored

Found by the independent history check of the Kafka clients, at 960f7cf. After a node was killed, a producer with overlapping sends had 99 of them
resolve without an offset within 3 s. The check reported 68 lost records.

## Cause

A race in KafkaJS 2.2.4. `refreshMetadata` reads the address of `seedBroker` before its request, and assigns that address's node ID to `seedBroker` after the
response. If the seed's connection closes in between, `removeBroker` has made another broker the seed. That broker keeps the wrong ID.
`sendMessages` finds no partitions for it, sends a Produce request without topics, and takes the empty response for success.

To repeat it, delay the packets to all Kafka ports, send to a partition of the bootstrap node and to a new topic, and restart that node.

## Fix

A response without topics has no error code, so the node closes the connection and logs the reason. It answers the earlier requests first and reads no later one.
Closing at once, as for a malformed request, would make a producer without idempotence repeat batches that were stored.

| Six runs, eight producers, 112 sends each | Resolved but lost | Failed | Stored twice |
|---|---|---|---|
| Before | 22 to 39 | 0 | 0 |
| After | 0 | 11 to 22 | 0 |

An error for an invented topic would keep the connection. It was not built, because the protocol does not allow a topic that the request lacks.

## Cost

KafkaJS does not correct the ID, so such sends fail with `Closed connection` after their retries, and the producer must be replaced.
By their sources, Java, librdkafka, franz-go 1.22, Sarama 1.63 and kafka-python 3.0 send no request without a batch.

Test: `TestProduceWithoutTopicsIsNotAcknowledged`.
