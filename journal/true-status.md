# A status that is true

Tests of the status page and of `weir status` found eight false statements. They have three causes.

## Counts from the wrong source

The append rate came from the Go clients' reports, sent once a second. A window of 5 s held 4, 5 or 6 of them, so a steady 500/s read as 400 in 4% of the
readings. `weir append` exits before its first report, so five such processes a second read as 0.

| Option | Result |
|---|---|
| Report at `Close`, and spread each report over its interval | Adds a round trip to every short process. A killed publisher is still missing, and with 3,000 publishers the reports are 5 s apart |
| Count at the node that a publisher calls | Each path (unary, stream, Kafka, a forwarding node) needs its own rule against counting twice |
| **Count at the leader** | One line where a replica completes an append. It has no lock, because a shard owns its meter |

Clients still report misses and latencies, which no node can see. The meter weighs its oldest slot by the part that is inside the window; without that a reading
is up to 2% low. The first version also counted the catalog's appends, which `TestStatusCountsAForwardedAppendOnce` caught. Records are now counted beside
appends, because a Kafka batch is one append. While nodes of v0.3.0 lead logs, the rate omits those logs.

The rule that a timeout below 100 ms is no miss existed only in the Go client. It is now `outcomes.MinTimeout`, and applies to unary, HTTP and Kafka appends too.

## A default in place of "unknown"

A replica that does not answer had a lag of 0, so a log with two dead nodes looked the most current. The leader's estimate was considered, but a leader that
was elected after the death has none. The lag is now `unknown`. Slow apply made a node a problem, but none of its logs, so the list fell back to the order of
creation and named idle logs. A log is now `lagging`, which ranks it and puts it into the list.

The certificate's expiry was its leaf's; it is now that of the best verified chain, so a CA that is being rotated counts correctly. Readiness ended when the listeners
closed; it now ends with the signal.

## Every call needed DNS

With DNS down, a node reported a log as unavailable while it was committing that log's appends. Replication used old connections, but the status and forwarding
dial on demand, the node itself included. So appends through other nodes failed too: the status was wrong about the log, but right about a real fault.

`socket.ResolvingNetwork` keeps each name's last answer, and uses it when a lookup fails or takes over 100 ms. Only "no such name" removes it. A stale address is safe, because
both handshakes check the cluster and the node. A lookup also outlives the dial that began it, so a name server that takes 5 s no longer fails every dial of 3 s.
A node that *starts* without DNS still reaches nobody; storing addresses on disk was rejected, because the others cannot rely on them either.

## Independent test

On real processes the status showed 50.0 to 50.1 appends/s for 50 over HTTP, 99.9 to 100.2 records/s for 100 from librdkafka, and 596 to 611 for 600 from 200 Go clients. Their slow first
appends stayed in its p99 for 8 s. With a mock name server that was silent, failed or refused, every node stayed healthy and forwarded appends. A node with a new IP address was healthy
within a second, also after "no such name". One that restarted without DNS was reported as not following, and was back 5 s after the name server.
