# guards-1: silent connections to the peer port keep a node out of its cluster

Found by the independent test of the guards. With 800 silent connections to each of two peer ports, a restarted third node never
got a link, and the next failure stopped all appends.

## Cause

The accept loop waited for one of 256 handshake slots, each held for 2 s. A peer stayed in the listen backlog beyond its own timeout.

## Fix

A new connection evicts the oldest unfinished handshake of the host that has the most. A handshake is safe for 50 ms, so that a herd of
real peers makes progress, and the loop still accepts 5,120 connections a second. A handshake may also read only 32 KiB: TLS buffers
256 KiB of an unverified certificate chain, in each slot.

## Cost

Beyond 256 simultaneous handshakes, a slow one is repeated. A flood from the peer's own address, or from 256 addresses, can still
evict a handshake that takes over 50 ms. A node's certificate chain must be below about 28 KiB.

## Tests

`TestSilentConnectionsDoNotDelayAPeerBeyondItsTimeout`, `TestHandshakesOfTheHostWithTheMostAreEvicted` and
`TestOversizedHandshakeIsClosedBeforeItsTimeout`.
