# Late requests, stale IDs and dead connections

## The problem

TCP delivers what a process has written even after the process has closed the socket, and a gRPC timeout starts again
when the request arrives. So v0.1.0 executed requests whose senders had given up long before. Each row is a test that
holds a connection's writes and then delivers them.

| Case | v0.1.0 | Test |
|---|---|---|
| `SetCursor` 1 to 10, the first attempt delayed | The cursor reads 1 | `TestDelayedCursorUpdateHasNoEffect` |
| `DeleteCursor` delayed, then `SetCursor` | The cursor is gone | The same |
| A timed-out update, then one by another client | The first wins | The same |
| A keyed append delayed between client and node beyond the window | Stored twice, also if its deadline is still a minute away | `TestDelayedKeyedAppendIsNotStoredAgain` |
| An append delayed between two nodes | Proposed after its deadline | `TestForwardedAppendIsNotProposedAfterItsDeadline` |
| `UpdateLog` times out, and a second one raises the retention | The lower retention wins | `TestDelayedAdministrativeChangeHasNoEffect` |

Only the chosen options were built. The others were rejected by reasoning.

## Cursors: a fencing token

| Option | Why not |
|---|---|
| A deadline on the request | The client leaves a silent node after 500 ms, and the attempt's deadline is 1 s. Later updates fit in between. |
| Only move a cursor forward | Users rewind cursors, and deletion has no order. |
| A producer and sequence per client | Orders one client's updates only. A consumer that restarts is another client. |
| A replicated version per cursor | Needs a new entry and checkpoint format, tombstones for deleted cursors, and protects nothing until every node is upgraded. |
| **A token in the leader's memory** | Chosen |

The leader holds a random token per cursor, valid for one term. It proposes an update only with the current token, and
replaces the token in the same step. Let U1 end before U2 begins and succeeds. Every attempt of U1 has a token from
before U2. In U2's term, that attempt was either proposed before U2 or finds the token replaced. In an earlier term, its
entry precedes U2's or never commits. A later term did not exist yet, or U2 could not have committed.

Forgetting a token costs one refusal, so the table is bounded and not durable. A refusal costs a round trip and no
commit. The response carries the next token, so a consumer's steady state is one call per update, as before. A
forwarded update of a client that sends no token costs two round trips between the nodes.

The token does not keep a call that retries from taking effect twice. [A producer does](bug-journal-9-cursor-retry.md).

## Appends: the send time on the receiver's clock

| Option | Why not |
|---|---|
| A wall-clock deadline | Needs synchronized clocks (I9). |
| A log position or log time | An idle log's position says nothing about age, and the sender needs a fresh one for each log. |
| Reset the socket on giving up (`SO_LINGER` 0), or a keepalive alone | Does not recall bytes in a proxy or in the receiver's buffer. |
| A deadline on the receiver's clock | The first guess. A call with a long deadline that is cancelled early still outlives the window. |
| **The send time on the receiver's clock** | Chosen: the receiver applies both the timeout and the window to it. |

Every response of an append stream, and `GetRoutes`, carries the node's monotonic time. A reading plus the sender's
time since its arrival is a lower bound of the node's clock, so an error makes a request look older, never younger.
Only the clocks' rates matter, and a reading is replaced after 10 s. A repeat of the key is stored after the send time
and remembered for a window, so an attempt that is proposed within a window of its send time meets the key.

Reading the client for other members of this kind found one. After `ErrTimeout`, it kept a copy of the append and sent
it again whenever a later append needed the sequence number filled, with a fresh timeout. It now fills the number with
a placeholder whose condition cannot hold.

Administrative changes were another. `Client.Admin`, and so every command, now reads the node's time first and sends it
in a header. The limit is the timeout or 3 s, after which the keepalive may have failed the call. A change that its caller
cancels earlier can still arrive within that limit.

A client that sends neither field, such as that of v0.1.0, is protected only between nodes. A node cannot know the age
of a request that does not state it.

## Log IDs

Every cluster numbered its logs from 2, and `AppendStream` names a log only by number. A cluster ID in the protocol would
have protected only new clients. Instead a new cluster's IDs begin at a value derived from its random ID, and an ID
outside its range gets `NOT_FOUND`, on which the client of v0.1.0 already fetches the route again. IDs from the wall
clock were rejected (I9). The cost is 8 bytes per Raft message for the ID, where it was 1 or 2. Two clusters that were
both founded by v0.1.0 still share IDs.

## Dead connections

| Case | Without a keepalive | With it |
|---|---|---|
| A node restarts at another IP address (network namespaces) | Forwarded appends still failed when the run ended after 47 s | Healthy 3 s after the restart |
| 60 s of isolation (network namespaces), one run each | Forwarded appends resume 51.6 s after healing | 0.95 s |
| The same in virtual time | Fails 3 s after healing | Succeeds |

The audit of the other dials, handshakes, calls and servers:

| Place | Finding |
|---|---|
| Node pool, `Client.Admin` and so every command, `weir bench --protocol grpc` | No keepalive; added. It also bounds the calls without a useful deadline: hashes for `weir verify` (24 h), leader transfers, and commands that wait. |
| gRPC server | A handshake could take 120 s; now 10 s. |
| HTTP server | No write timeout outside `/v1/`; now 1 minute. |
| Peer transport, snapshots, catalog and controller calls, the client's sessions | Each already had a timeout. |

## Readers

`Reader.Next` returned one response, and a caught-up stream sends one response per commit. A consumer that needs 10 ms
per call thus took 100 records a second. gRPC has no way to ask whether another message is buffered, so a goroutine now
receives up to 1 MiB ahead. A consumer that calls `Next` once per five appends had read 10 of 50 records on v0.1.0.

With a leader whose certificate the client refused, the last failure was always a follower's redirect. Errors now name
the certificate. A reader fails only after 5 s, because during an election the untrusted node may be just a follower.

## Forwarding and the client stay two implementations

Forwarding now has its own package, and shares the protocol's rules with the client through `api/weir/v1`: the fencing
token exchange, and which results register a producer or decide a sequence number. Leader discovery and the retry loop
are still separate. Embedding the client in a node was rejected by reasoning. It orders a log's appends, so one caller's
retry would hold up other callers. It retries busy for half of the deadline, where HTTP must answer 429 at once. It has
one token, and a forwarded call carries its caller's. An append that brings its own producer would still need the
unary path.

A node relays `Tail` page by page, and waits with a stream that matches no record. Passing the leader's stream through
would let every stuck reader fill a 4 MiB window outside the response budget. A relayed response costs two calls and two
read barriers, so a client with an append stream is redirected as before: the Go client of v0.1.0 would otherwise stay
on a relay after each failover.
