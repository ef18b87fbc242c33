# guards-4, guards-9: connections without a token exceed the memory limit and evict publishers

Found by the independent test of the guards. 1,600 idle HTTP/2 connections took a node to 1,726 MiB. 3,000 unfinished health checks
made it close the connections of four publishers 86 times.

## Cause

The HTTPS port had Go's default frame size of 1 MiB, and no budget. On the gRPC port, all callers shared one budget of received
bytes, which closed its largest holder.

## Fix

On all three client listeners, a connection has its own budget until its first authenticated call: 48 KiB, of which all but 4 KiB
count against a share of 1/192 of the memory limit. It pauses above that, and never counts against the clients' budget. Such
connections keep 1/8 of the listener, and their calls last 10 s. HTTP/2 has frames of 16 KiB and a window of 128 KiB.

These members of the kind are covered too:

- Unfinished TLS handshakes, and HTTP/1.1 headers, which take 20 times their size once parsed.
- Refusals and health checks that wait for a flow-control window after their handler has returned. A call now lasts until its end is written.
- Calls that wait for a synchronization of the catalog (guards-3), and handshakes on the peer port (guards-1).

A framed message without a stream was already discarded, and a tunnel needs a token.

## Attempts

A hard limit on the number of such connections was rejected: when 3,000 publishers connect together, it would close those whose
handshake is next. The first version paused a connection that had too many health checks, and so also a call with a token behind
them. `TestCallsWithoutATokenLeaveRoomForOthers` found that. Such health checks now get `BUSY`.

## Cost

An HTTP/2 connection uploads 128 KiB per round trip. Beyond the share, a connection that makes no authenticated call is closed after 5 s.

## Tests

`TestAnonymousBytesDoNotEvictAPublisher`, `TestCallWithoutACredentialHasATimeLimit`, `TestIdleAnonymousConnectionsKeepOnlyTheirShare`
and `TestHTTP2BuffersFitTheMemoryOfAConnection`. The first case now peaks at 420 MiB, and the second closes no publisher.
The [measurements](bug-journal-21-uncharged-memory.md#peak-memory) cover the other members.
