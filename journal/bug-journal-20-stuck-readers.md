# journal-20: stuck readers make every read busy

Recorded in [client-serving.md](client-serving.md), and now reproduced: 40 unread responses of 400 KB made a node with 128 MiB refuse
other reads of that record for as long as their connection lasted.

## Cause

A response is charged until the socket has taken it, and gRPC has no time limit for that.

## Fix

Each call registers its unsent responses: reads, tails, append results, listings and tunnels, by gRPC, framing, HTTP and Kafka. While
their budget refuses large responses, the node closes the connections with the most bytes that have made [no progress](bug-callers-1-slow-readers.md) for 5 s. A closed connection
now releases its responses at once, and not at a later collection.

## Cost

gRPC cannot drop the queued responses of one stream, so the other calls of that connection fail too. Below twice the budget nobody is
closed, and stuck readers still make the pages of others small.

## Tests

`TestStuckReadersGiveTheirShareBack`.
