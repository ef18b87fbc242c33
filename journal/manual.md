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

## A new user's trial of v0.4.0

A model followed the docs on loopback, with the binary of the release archive. It deployed three nodes with TLS, tokens and an encrypted backup in SeaweedFS, appended, read, undeleted a log
and restored one to a time. It then killed all nodes, erased their disks and restored the cluster, twice. The 1,000 records of one log, the records and the cursor of another, an idempotency key, a protection and the applications' tokens came back.
The binary from `go install` with a local git URL ran the commands of the README and the first eleven of `cli.md`. The Debian package was built, but neither installed nor started under systemd.

| Finding | Change |
|---|---|
| The package's docs linked to `journal/`, `bench/README.md` and `catalog.proto`, which it lacked | It has them, and the test of the package checks its links. Rewriting the links to URLs was rejected: a private mirror has none |
| The service had no documented source of S3 credentials. Its home is the data directory, which the recovery steps erase | The unit reads `/etc/weir/weir.env` |
| The docs had no command that installs the archive, no example of an endpoint, and no zone in the secured deployment | Added |
| In a git worktree Go stamps no version, and `dpkg-deb` refused `(devel)` | `release.sh` names the cause |
| With a wrong S3 secret, `weir backup status` advised `--object-store`, which the nodes had | It says that no node has reached the store |
| The new cluster started with a new key, and got the right one in its place. The restore worked, but `weir backup verify` found "no matching backup" | The error adds why the node cannot use the store. The restore's steps say to keep both keys |
| The whole output of `weir cluster init` as a token file got an error that named neither the flag nor the remedy | It names both |
| A restore to a time just after the log's undelete omitted a record, with a warning | Listed as a limit |
| `weir backup verify` was silent for over 40 s while a leader could not upload | The docs state the wait |

The README's two commands passed in a fresh clone of 4cc9a630 on two cores of a busy machine, with an empty environment, and only Go and Debian's shell and base utilities in `PATH`.
The demo took 57 s with its compilation, and missed no append. The tests took 14.5 minutes. With Go alone in `PATH`, four tests failed for want of `sh` and `taskset`. They were left unchanged, because a Linux system normally has both.

Left as it is: for a minute, failing uploads leave `weir status` healthy, with the error at the severity `info`. A repeated restore reports the logs as restored, with 0 B.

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

## Known issues with their figures

The rows of `docs/known-issues.md` were cut to their trigger and workaround. These had figures or attempts from several files.

- **slower-than-v0.3.0.** On three one-core nodes, 3,000 Go clients of v0.3.0 [missed 0.1 to 0.2% of their first second's appends](client-cpu.md#test-on-real-processes), and none with v0.3.0's nodes. With 300 publishers on busy nodes, the p99 is [a quarter or more higher](where-the-time-goes.md) than with v0.3.0; the cause is not known. Unconfirmed, from one run each: 12 publishers [missed at 108,000 appends/s](entry-nodes.md#results), which v0.3.0 held on the same six nodes. The repair of 4 GiB of deleted segments [took 83 s instead of 76](regression-scripts.md#the-regression-a-slower-repair), and 49 s of CPU time instead of 30. At 40,000 appends/s, the scenarios `s1-many-logs` and `s3` miss no deadline, but their p99 during the fault is [10 to 25](quiet-runs.md#the-main-job) and [9 to 11 ms](needed-replicas.md#the-pace-of-imports), against 8 to 18 and 6 to 7 with v0.3.0 and a target of 10. It is already 2 ms higher without a fault. 64 callers that wait for each result get [7% fewer appends, with a p99 of 4.2 ms instead of 3.6](../docs/performance.md#cpu-time-per-append).
- **slower-reads.** Two kinds of read are slower than in v0.3.0. Near their highest rate, three one-core nodes [served 55 to 100% of 15,000 lookups/s](client-cpu.md#test-on-real-processes) beside appends, where v0.3.0 served 40 to 100%, mostly all, but delayed the appends more. Repeat a read that gets `BUSY`. A warm read or key lookup beyond a log's newest four segments [takes about six times as long](store-format.md#the-manifest), because it opens their files.
- **catch-up-latency.** Beside a Kafka consumer that read 2 GB from the disk, the writers' p99 was [57 ms in one run of three](compressed-batches.md#against-kafka), and 10 ms in the others. The cause is unknown. One partition was fetched at about 40% of Kafka's rate. [Reading ahead](compressed-batches.md#reading-ahead) has since added 44%, but was not compared with Kafka.
- **overload-recovery** ([since improved](client-overload.md#at-full-size)). At three times their highest rate, about half of the misses of Go publishers [are timeouts](client-overload.md#the-rows-of-the-target) instead of `BUSY`, and after a heavier overload their latency needs 3 s to recover. 3,000 Go clients of v0.3.0 got a third of the highest rate, and missed for over 10 s if they restarted together with TLS; neither was measured again. Use the current Go client.
- **journal-19.** 3,000 Go publishers that start or restart together with TLS [can miss appends in their first second](entry-nodes.md#left), while the nodes compute their handshakes. On 60 machines at 100,000 appends/s, 300 and 3,000 publishers [missed several hundred](where-the-time-goes.md) in their first 15 s. Stagger their starts, and repeat with idempotency keys.
- **journal-17.** A repair on 981 machines stalled logs for 9.1 s before v0.1.0. With a million modelled logs and one core, the loss of a zone [still delays appends for up to 1.2 s](large-catalog.md#a-million-logs), one run in three missed 0.06% of them, and two minutes repaired at most 7% of the logs. Give the catalog's voters more cores.
- **journal-21.** Connections and calls have limits, but no [share](../docs/limits.md#shares-of-memory), so several kinds of load at their limits together may exceed a small `--memory-limit`. With the larger shares of v0.3.0 they reached 158 of 128 MiB, which was not measured again. [A fix was undone](bug-journal-21-uncharged-memory.md). Keep the default.
- **keyed-backlog.** With `--memory-limit 1GiB` on a disk that other programs load, 100,000 keyed appends/s of 16 bytes on each node [got `BUSY` for the backlog](key-files.md#on-real-processes) in half of the runs, and appends without keys in none. Two runs on an idle machine got none. Keep the default limit.
- **slow-spare.** `has_spare` counts a voter whose disk or link is too slow for the load. After another loss, a standby on a disk of 1.6 times the write rate [refused 28% of the appends](standby.md#independent-test) (`TestSpareOnASlowDiskCarriesTheLoadAfterAnotherLoss`). With 2.8 times, most appends missed for 8 s after a power loss on all nodes, and with 12 logs up to 346 missed after a kill. Replace the disks of a node that goes on standby.
- **slow-history.** A voter on a busy disk follows the log, and gains almost no history, for a second after each start and while it cannot reach another voter. With a kill and a partition, 1.7 GB [took 1.5 times the ideal time](standby.md#results), and 1.2 with v0.3.0, which had no spare meanwhile. With 12 logs, the two busiest [were still on standby](standby.md#independent-test) after four times that time.
- **paused-slow-disk.** A second fault can stop logs for over 5 s if it finds a slow disk's replicas behind and [not yet lent](needed-replicas.md#after-the-slack-has-ended). Beside a disk of 1.5 MB/s, a lost zone [stopped them for 9 to 17 s](needed-replicas.md#a-disk-that-is-too-slow-for-the-wal) if that was in the first 11 s of the slowdown, and up to half of the misses were timeouts (`TestLostZoneBesideAVerySlowDiskStopsNoLogForFiveSeconds`). Decommission a node whose disk is too slow for its load.
- **returning-node.** What a repair has copied before the node returns is wasted. One that returned 2.6 s into a repair of 5 s had [47% of its data copied](loans.md#results), 5% of it after its return, against a target of 25%. Raise `--repair-after` before a long maintenance.
- **cursor-budget.** A node's cursors [share 1/128 of `--memory-limit`](../docs/limits.md#shares-of-memory). With 5 GiB and 100,000 logs on every node, new cursors got `BUSY` from 188,630 on, below two for each log. Add nodes or memory.
- **unlinked-prefix.** Intact records before damage in a log's unconverted first segment are withheld if no WAL is left, or only a checkpoint of v0.2.0 or earlier, although v0.3.0 served them (`TestFirstRecordsBeforeDamageAreExportedWithoutAWAL`). `weir log recover` counts those that it leaves out, and refuses `--from` for a node that has no others. A recovery or a forced deletion archives them, and `archive export --unverified` prints them. [Serving them would also serve another log's block](seeded-coverage.md#unconverted-segments).
- **unapplied-holder.** If a log loses both other nodes during a loan, `log recover` must choose between the old records of the returned node and the new ones of the tail. It does so even if the two have all records, when that node stopped within seconds of the last append before the loan (`TestRecoveryJoinsATailWithTheUnappliedEntriesOfAHolder`). It refuses without `--from`, and archives the other part. Choose the returned node, and export the tail's archive.
- **two-lossy-replicas.** With 20% packet loss on two of five replicas, a few appends miss in about one run of 2,000. That fails the unmarked `TestTwoSlowReplicasOfFiveCauseNoMiss`. [The cause is unknown](bug-two-lossy-replicas.md). Appends also missed while two nodes could send neither to the client nor to some of their peers.
- **subscribers-9.** A Kafka group cannot fetch or commit a partition's offset while a network partition separates its coordinator from that log's majority (`TestGroupFetchesOffsetsAcrossANetworkPartition`). Consumers that start or commit synchronously, and KafkaJS, wait until it ends. A client with partitions on both sides may find the leaders of only one.
- **transfers-3.** If all fsyncs take about 600 ms or more, appends wait for over 10 s after a leader's failure, and many fail (`TestFailoverOnVerySlowDisksTakesAtMostFiveSeconds`). [The cases up to 500 ms are fixed](needed-replicas.md#hand-overs-on-slow-disks).
