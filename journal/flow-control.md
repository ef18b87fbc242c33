# Flow control

Two kinds of numbers appear here. *Virtual* ones come from the scenarios in `internal/replica/flow_test.go`
(virtual time, 1 ms fsync, 2 MiB backlog limit) and repeat exactly. *Process* ones come from single runs of
`weir dev` and `weir bench` with data on tmpfs, on 8 cores of a machine whose load average was 25 to 60. Their
counts are meaningful; their latencies are not a benchmark.

## Sharing the node's backlog limit

Two thousand backlogs of 64 MiB do not fit in 2 GiB, and the logs that cause the pressure must get busy first.

| Option | Verdict |
|---|---|
| An equal reservation per replica | Not built: 1 MiB each is below one append, and a hot log needs far more |
| Rank the replicas and cut the largest | Not built: needs a lock or a periodic scan across shards |
| Dynamic threshold: a replica may hold a multiple of what is still free | Chosen: two atomic loads, no ranking, and free space never reaches zero |

A leader's multiple is 1 and a follower's is 2. When all nodes are equally slow, the leader therefore refuses
(busy) before a follower does (timeout). The same rule bounds undurable, uncommitted and waiting bytes.

- Virtual, apply capped at half the load: goodput is 97% of the cap under the replica limit and about 100% under the
  node limits, with no timeout, no transfer and no failure on the quiet logs.
- Process, 2,000 logs, 40,000/s, every apply capped at 20 MB/s: the pool fills after 60 s. Sampled seconds then
  acknowledge 16,900 to 20,400 appends against a cap of about 18,500. The WAL stays at 2,001 MiB and RSS below 835 MiB.

## Wrong guess: advertised credit is good enough to admit on

Credit is not reserved, so it can be gone when the entry arrives, and the client gets a timeout instead of busy.
The scenarios showed three cases:

| Case | Symptom (virtual) | Fix |
|---|---|---|
| The follower's pool filled meanwhile | 18 timeouts in 40,000 appends | A follower honours 64 KiB of what it advertised, out of the reserve if necessary: 0 timeouts |
| The acknowledgement of a new leader's no-op advertised the reserve | 238 appends admitted and stuck | The reserve is offered only until the follower has an entry of the term |
| The follower's disk filled while the log was idle | A timeout instead of "disk full" | Admission checks the heartbeats' disk flags for a quorum |

## The reserve

After a failover, a follower must take the new leader's whole suffix before anything commits. One shared
reserve can deadlock with many half-copied suffixes. Slots alone would make a failover of 700 logs serial. So there are both: half
of the reserve is shared, and the rest goes to one or two slot holders at a time.

The first version gave a slot to any replica. Logs whose apply was stopped took it and never returned the
room, and healthy logs on the node stayed without a commit. Now only a replica with no committed backlog gets one.
The scenario first stopped apply and snapshots for *all* logs of the follower. That cannot pass in general, since
borrowed room returns only through one of the two, so it now stalls only the logs that fill the pool.

## Wrong guess: pausing by lag is enough

A follower was paused when it had no credit and was 8 MiB behind. With a full pool, hundreds of replicas lack
credit while each is only kilobytes behind. They were never paused, and their leaders cached and pinned for them.

Now a leader pins nothing for a follower that is out of credit, so its next checkpoint pauses that follower. Process,
2,000 logs, 40,000/s, one node's apply at 4 MB/s:

| | Pauses by 55 s | Healthy nodes' cache | Their RSS under load | p99 of the run | Missed |
|---|---|---|---|---|---|
| Lag only (60 s) | 11 | up to 195 MiB | up to 831 MiB | 698 ms | 0 |
| Also at the checkpoint (80 s) | 371 | up to 4 MiB | up to 437 MiB | 23 ms | 0 |

Pins also have a node-wide budget, a quarter of the backlog limit, because 2,000 pins of 32 MiB bound nothing.

## Leaving a slow node

A leader hands over after 150 ms (since raised; see "Disks that stall together") with an fsync of 100 ms, an apply delay of 2 s, or half of its replica's or node's
backlog limit, if a follower is four times better (twice for the node's backlog). Replicas are compared by what is
unapplied, because a healthy follower holds up to a quarter of its limit between checkpoints.

Not foreseen: when a common slowdown ended, the node that drained first received all 1,333 other logs. On the
overloaded machine that run also had 23 elections and 1,403 timeouts. A leader now ignores its apply for 10 s after all its followers
were behind too. A virtual scenario covers this; the full-size run was not repeated.

## A transfer slower than the writers (R <= W)

Virtual: W = 1 MB/s, R = 0.8 MB/s, 5 MB behind.

| Policy | Result |
|---|---|
| Let the replica lag (default) | No append refused, no spare replica, and the gap grows by 0.2 MB/s |
| `ThrottleWriters`: writers get 0.75 R | The spare is back after 22 s; 9,107 of the 22,000 appends meanwhile got busy |

Lagging is the default because a slow minority must never slow a log. The first throttle was lifted once the
remainder fitted the backlog limit; the writers pulled away again and it never converged. It now holds until the install.

## Busy and pipelining

After a refused append, the sequencer would reject its producer's later ones as gaps, but only after they had used
credit and apply time. The leader therefore refuses them too, for 250 ms or until the refused one returns. Not measured alone.

## Apply batching

Entries wait 50 ms to share an apply task. Three alternating process runs each of 50, 250 and 1,000 ms gave 8.8 to
13.6, 8.1 to 11.0 and 8.2 to 11.6 CPU seconds per node for 400,000 appends. The noise exceeds the differences, so the
value stayed. It is worth repeating on a quiet machine: a longer delay makes segment writes larger.

## Pauses on a node with slow fsyncs

With 200 ms fsyncs on one node and 2,000 logs at 40,000/s, replicas paused 6,534 times in 60 s. The first guess was
that slow checkpoints filled the pool, but it held only 385 MiB. The WAL wrote at most 8 MiB per fsync, which is 42 MB/s,
just below the load. The budget of undurable bytes ran out, followers withheld credit, and each leader's next checkpoint
paused its follower.

| Change | Pauses |
|---|---|
| None (60 s, tmpfs) | 6,534 |
| A group commit may fill a segment of 32 MiB (35 s, tmpfs) | 0 |
| The same on the disk, with 11% steal (30 s) | 212, in two waves of checkpoints |

A follower now has 2 s after the leader's checkpoint to regain credit. Two runs on the disk then had no pause.
The quieter one had a p99 of 13.4 ms, against 5.7 before the fault, and 26 ms during the waves of checkpoints. At 130,000/s such a node still cannot keep up
(3,043 pauses in 10 s, before that change), and no append waited longer than 114 ms.

Delaying the snapshots of a replica that keeps pausing was considered and not built: it copies the same bytes later,
and the log has no spare meanwhile.

## Hundreds of pauses at once

In `s3-small-limits` replicas pause about 200 times a second, but a small snapshot takes milliseconds, so at most 32
overlapped, and 79 with a memory limit of 256 MiB. A lower entry limit would refuse the busiest log on the healthy nodes.
With the slow node's disk at half the load for a third of the run, 1,405 to 1,881 are paused together.

That run had seconds with a p99 of 70 to 210 ms while reads stayed at 3 ms. The busiest log's checkpoint, of 250 entries,
counted as small and waited behind 2,000 others, until the log ran out of credit. A replica at a quarter of its limit now
asks for priority, and those seconds fell to 12 ms or less.

## The throttle's share

`--throttle-writers` gave 13,000 appends/s where 0.75 R was 21,500. A client backed off for over 200 ms after busy, and the
bucket held 100 ms of tokens. With a bucket of 1 s and a retry delay of 50 ms, writers get 21,211/s.

## Disks that stall together

At 200,000/s, stalls of all three disks had caused up to 1,473 transfers. `common-disk-stalls` reproduces that: all fsyncs block at
once, and the nodes resume after 50 to 700 ms each. One run per row, with the same stalls:

| Change | 40,000/s on tmpfs, 10 stalls | 150,000/s on the disk, 7 stalls |
|---|---|---|
| None | 3,534 transfers, 1 election | |
| Slow fsyncs alone must last 1 s; every check can start the hold for saturated disks | 0 | 1,967 transfers, 1 election |
| Heartbeats report a stall for 250 ms after its end | | 771 transfers, 2 elections |
| Any slowness must last 250 ms instead of 150 | | 9 transfers, no election |

Followers commit without the leader's disk, so hurrying gains nothing until the leader's undurable bytes near their budget. From
half of it the short delay applies, which is why the higher rate needed the other two changes. The last came from printing each
leader's view: with its own fsync 280 ms old, it still had 84 ms for a follower that had stalled at the same instant. A heartbeat and the
table of peers are each up to 100 ms old, and their timers are aligned, so the table is often built just before the heartbeat arrives.

## The cost of a hand-over

`move-all-replicas` had 12 appends that ended as busy. Printing the leader's state at each such refusal showed no follower that
was far behind. In 13 of 14 samples everything was committed and the leader had waited for over 100 ms. It had been removed from the
configuration, so it gets no vote request, and it learned of its successor only from the answer to a commit notice or a probe.

- The transferee now tells a removed leader at once.
- An append waits up to 750 ms for a hand-over instead of 100. Busy made the client back off and halve its window, although the log was
  not overloaded. With fsyncs of 120 ms, every transfer had caused busy (virtual).
- The transferee holds appends while it is a candidate. It had answered that it knew no leader, and the client tried the other replicas.

Afterwards, in a move of 2,000 logs at 15,000/s on tmpfs, no append got busy from a node, and 27 of 73,387 waited over 5 ms for a hand-over, at
most 26 ms. The run's p99 of 29 ms was mostly outside the replicas: only 2 commits took over 30 ms. The three changes were not measured apart.
At full size on the disk, none of 714,666 appends missed, with a p99 of 32 ms and a maximum of 182 (steal 8.4%).
