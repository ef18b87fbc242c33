# guards-7: queued Kafka requests are outside every budget

Found by the independent test of the guards. 500 connections each queued 127 requests with a client ID of 32,000 bytes behind a long
poll, and the node reached 2,069 MiB.

## Cause

A frame's charge ended when its request was queued. The client ID and a body of up to 4 KiB were charged nowhere else.

## Fix

The connection is charged for each request until it is answered: 1 KiB, the client ID and a small body. A Produce request is also
charged for the topic names that its response keeps.

## Cost

At that budget, connections pause, and the one that holds most is closed after a second.

## Tests

`TestQueuedKafkaRequestsAreCharged`. The case now peaks at 633 MiB.
