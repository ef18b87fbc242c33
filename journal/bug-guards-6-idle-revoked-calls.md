# guards-6: idle streams of a revoked token never end

Found by the independent test of the guards. 8,188 streams were open 12 s after their token's revocation, and the node refused other
tokens as `BUSY`.

## Cause

A revocation was noticed only at a stream's next message.

## Fix

Each client listener knows its open calls and their tokens, and sweeps them twice a second. It cancels a call 3 s after the revocation,
which lets an append stream send its last results. A second later it closes the connection of a call that has not ended, because gRPC
sends no trailers to a client that does not read.

This also ends HTTP uploads that never finish, unary calls without their request, tunnels, framed streams and idle Kafka connections.
An idle connection whose last call had the token is closed too, because it would keep its part of the limit on connections.

## Cost

A call that waits for its request ends as `CANCELLED`. So does an append stream whose appends are still pending after 3 s; their
outcome is unknown. A stuck call of a revoked token ends the other calls of its connection.

## Tests

`TestRevocationEndsIdleCallsAndConnections`.
