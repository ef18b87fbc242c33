# Shortening the manual

## Problem

A trial by a new user found the procedures of `operations.md` and `client.md` buried under edge cases and old versions, and praised `security.md`, which leads with its steps.
Each fix had added a sentence to a page and a line to the changelog. The Markdown files of the manual had 64,700 words, of which the changelog had 8,000.

## Decision

| Option | Result |
|---|---|
| Keep the text, and add a tutorial | Rejected: each procedure would exist twice |
| Only split the long pages | Done for recovery and the gRPC protocol, which have other readers. It removes no word |
| Steps first, then a table of the cases in which the reader must act | Chosen. What the product does by itself, and explains in its error message, left the manual |
| The changelog lists every fix | Rejected. It keeps the upgrade steps; `git show ffa0747:CHANGELOG.md` has the fixes of the earlier releases |

The test of the links now checks anchors too, because sections moved.

## Details that left the manual

They held at commit 5667599d. A user need not act on them, but they record intended behaviour.

### Connections and responses

Until its first authenticated call, a connection pauses while it holds 48 KiB, or 4 KiB if the share of such connections is full. That share then closes it after a second. Such connections keep 1/8 of a listener's connections; further ones last 5 s. A call without a token ends after 10 s. The peer port has 256 unfinished handshakes of up to 32 KiB, and a new one replaces the oldest of the host that has most.

Read responses and append results that clients have not received share 1/64 of `memory-limit`. As that fills, pages shrink to 8 KiB. At twice that amount, a response above 16 KiB gets `BUSY`, and at six times every read does. From twice that amount, the node also stops reading an append stream that has over 256 unsent results. Statuses, routes and listings above 8 KiB have a second budget of half that size, with the same rules. While either is above twice its amount, the node closes the connections that have left most of it unread for 5 s. On Linux, a client whose slow link still delivers bytes is not closed.

Received gRPC requests that are not finished share 3/128 of `memory-limit`; a connection that sends alone may use 40 MiB. Above that, connections pause. If the excess lasts for a second, the node closes the connection that holds most.

Decoded requests share another 3/128, at 256 bytes per list element. Beyond that, a request of more than 16 elements gets `BUSY`.

Three kinds of Kafka request each have room for one partition per 64 KiB of `memory-limit`, and wait beyond that: Metadata for named topics, Metadata for all topics, and OffsetFetch for all of a group's topics. A request about up to 16 partitions never waits. ListGroups, DescribeGroups and DeleteGroups each run four at a time. An OffsetFetch with more metadata than 64 KiB and 128 bytes per partition also waits, while such requests hold 1/256 of `memory-limit`.

### The Go client

A busy result halves the number of appends that the client pipelines to that log, at most 16,384. Below 256 it also waits for the server's retry delay. A busy log's appends are retried until half of their timeout has passed. Under sustained overload, acknowledged appends therefore take about 1 s, and the rest get `ErrBusy`.

| Case | What the client does |
|---|---|
| Start | Connects to a random one of its servers, and to another if that refuses, does not accept within 0.3 s, or is silent for 0.9 s. No append waits for a lookup of its log. |
| It keeps appending | Connects within 8 s to a standby in another zone. It leaves an entry node that has over twice the standby's clients, so a few servers suffice for `New`. |
| A leader fails | Repeats the append when the entry node has found the next one. |
| The entry node is dead, late for 0.6 s, or cannot reach the log | Repeats the append through the standby, and through a third node if neither can reach the log. |
| The entry node is overloaded | Writes less often, down to every 400 ms. |
| It sends over 200 appends/s, or over 10 among up to about 600 publishers | Also connects to the leaders, beginning within 8 s, and uses the entry node only after a failure. |
| It is idle for about 30 s | Keeps one connection. |

If the client's own link to a node is cut, delayed, limited or lossy, it goes through another node after about 250 ms, or 600 ms if the node is busy. That also reaches a node that refuses all new connections, as long as the catalog's leader still reaches it. TLS and the token still run from end to end. It changes path only if the other one carries the same load clearly faster, and tries the direct one again at least every 5 s while in use. While large responses arrive, it keeps the path unless appends wait behind them. A change of path resends the appends in flight, so with `WithoutRetries` they fail with `ErrTimeout`.

Once a second, a client that appends reports its counts, latencies and missed logs to one node, for `weir status`. To a node with many clients it reports every 5 s, and its first misses at once. An entry node gets the latencies of a sample of its clients. `Close` reports the last misses.

### Connections between nodes and clients

A node names its batch period in its responses. Publishers send when the node's clock is at a multiple of it, so their appends share wake-ups, frames and fsyncs even if each has only one.
They send half a period earlier to an entry node.

A stall of a node delays all its publishers at once, so their reactions must not multiply its load. They probe a busy node later, and try
another path only if a relay answers much faster. They write less often to an overloaded entry node, so that their appends share messages.

A node forwards a unary or HTTP append to its log's leader. Concurrent ones with the same token share an append stream. A lone append, a
large one and every retry are unary calls. While a node suspects the leader or cannot connect to it, forwarded calls take a tunnel
through a third node. So do its calls to the catalog's leader. It closes a tunnel once it suspects that third node.

Small frames share packets. Commit notices,
and appends for a follower that the log's last commit did not need, wait a few round trips, or a batch period, for another frame.
That follower stops waiting as soon as a commit uses its answer.

Unsent replication frames share one budget, of which a stalled peer gets only a part. Entries that a lagging follower
needs from the WAL are read one batch at a time while fsyncs are slow, unless a quorum needs that follower.

### Health

Two nodes that other processes both keep from the CPU allow each other longer pauses. While a node and half of its peers refuse
appends, their queues are the effect of the load, and only a stall of a second counts.

Heartbeats do not test the gRPC port, so each second a node asks one follower to call it there. If none of its followers can, it
hands its leaders to those that have reported the failure.

A commit needs no verdict: it uses the followers that answer first. The writes of concurrent elections share fsyncs.
The timeouts of elections and transfers grow by two fsyncs of the fastest quorum. They, and those of suspicions, probes and forwarding,
also grow by the round trips that they cover.

An overloaded node must not cause more work for itself. Its event loop is not suspected while it advances. Link resets and
suspicions merge, and reach only the logs shared with that peer, a limited number per iteration. Heartbeats also carry the
node's queue delay, by which probes, leader queries and elections that depend on it wait longer.

### Storage and sources

Applied frames wait in a buffer of up to a ninth of the memory limit, from which reads are served too. They reach their
segment file in large direct writes: when a log has 1 MiB, when the buffer fills, or at a checkpoint. One write is in
flight while the disk keeps up, so that the WAL rarely queues behind it, and up to 64 when it does not. New segments
overwrite the files that retention has just freed.

A checkpoint holds the index, term, configuration, stream extent and sequencer state of one applied index. It goes
into the WAL once the segments are synced. Up to 64 logs share one `syncfs` on ext4 and XFS. On other file systems,
and while other programs' writes make `syncfs` slow or fail, each file gets its own fsync.

A restart reads the WAL from its oldest live segment, six segments at a time, and no log's history.
Indexes are synced with the next checkpoint, and an interrupted snapshot transfer keeps a mark of its durable part.
Each WAL write has two copies of its *identity*, the terms, votes and last entries in it, so that a restart knows what an
unreadable last write held. It also has a checksum of a block that it replaces, which tells most tears from damage. The file `wal/end-marker` records how far the WAL has reached, which reveals a missing,
truncated or older segment. A checkpoint includes the store's incomplete last block, because the next flush rewrites it.

The source is chosen again about every second. The least loaded one wins, and equal ones take turns. One that is degraded, has
just failed or has a quarter of another's rate comes last, and a suspected one is skipped. A query that has no answer after 250 ms also goes
to a second source. If no reachable source has the range, a read fails with `UNAVAILABLE` and a retry delay. It never skips records or reports them as absent.

### The catalog

Any node builds a change on the newest version, and the leader commits the changes in the order of their arrival, those that wait together. A change is built
again only if one since its version conflicts with it: by naming the same log, name or token, by changing one of its nodes or the partitions of
its topic, or by using up a limit. Changes of nodes conflict with each other (`catalog.State.Rebase`). The controller's moves depend only on their
logs' placement and their nodes' states, and a conflict drops only that move. So a repair starts however busy the catalog is.

The survivor of a log's recovery keeps its replica ID, so its WAL records the recovery before that commits. A node archives a replica
whose recoveries differ from the catalog's. Until then, Raft keeps the recovered group from replacing its entries.

Changes spread along a tree of relays. A node whose relay fails uses the next one up.
A node that is new, or that lacks deltas which no node keeps, receives the whole state of about 55 bytes per log. From about 5,000 logs that travels in
pages, from one encoding that all receivers share, and continues after a failed call. The log is trimmed once all its voters hold the
state durably. With a large catalog, a node saves the deltas beside its last whole copy, and rewrites that only now and then.

A version shares with its predecessor whatever its delta does not touch, and keeps each node's logs, peers and placement counts. So the work of
a creation does not grow with the number of logs. It probes and waits for only the log's own nodes, and the others neither save that version at once nor visit their replicas.
They ask the leader for a name that they do not know. The creation of Kafka partitions waits for all nodes.

For `weir status`, each node lists its healthy replicas in a table of a few bytes each. The asking node examines a few of the logs whose replicas have equal states, and counts the rest.

### Flow control

A follower that is behind but not paused gets its entries from that spare room, or else from the leader's WAL. While no
quorum needs it, the disk scheduler gives those reads only what the appends can spare.
A follower that still waits for them after the leader's checkpoint is paused too.

Balancing sends no leaders to a node that is overloaded, or whose fsyncs are too slow for a hand-over. It moves no active log whose quorum needs such fsyncs. An overloaded node
reads and answers an append stream with failures less often, which makes a refusal cheaper.

### Unconverted segments and archives

- In an unconverted segment, a record is served only if the hash chain links it to the segment's file name, an index or a checkpoint. Intact records between two
  damaged ones therefore stay unreadable until the repair. Without a WAL, a log's only segment has no such link. If it is undamaged, it is served, although
  it could be that of another log. If damage precedes its first indexed position, a recovery moves its records to an archive, where they need `--unverified`.

- If unreadable data follows the last record of an archive without a WAL, `export` says so and exits with status 1. That may be damage or a torn write, so compare the other replicas' archives. If the log was not trimmed at cluster version 4, `export` also names the offsets before such an archive's first record, although retention may have removed them.

### Scenarios

- `s3-small-limits` also limits the slow node's disk for a third of the run. Otherwise each snapshot ends within milliseconds, and few pauses overlap.
- In `overload`, the generator needs about one core per 100,000 appends/s. Without spare cores it takes them from the nodes. Each step reports how many it used. The goodput is compared with two peaks: the best step of 6 s, and the best step that lasts as long as the overload. A last step offers that rate again: if it falls short too, the disk has slowed down.
- In `snapshot-rate`, the source reads from the disk that the receiver writes to, unless `-data-dir` names three disks.
