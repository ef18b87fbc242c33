# broker-3: kafka-python skips records after a node's restart

Found by the independent test of the Kafka listener, from an earlier lead. After a kill and a restart, 6 of 7 consumers skipped records
and stalled.

## Cause

A refused Fetch named the current leader, which the client's last Metadata had omitted as offline. Before version 16 the response
has no address for it.

## Fix

Fetch names no leader. Produce still does, with its address.

## Cost

A consumer needs a Metadata request to follow a leader.

## Tests

`TestEveryNodeNamesTheSuccessorOfAFrozenLeader` required the leader in the Fetch response, and now requires its absence.
