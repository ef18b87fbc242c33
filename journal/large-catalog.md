# A catalog of 100,000 to a million logs

## Problem

With 100,000 logs on 60 nodes, v0.3.0 could not create 50 logs a second: the median call took 12 s, and 22 to 41% passed 20 s. A creation scanned
all logs twice, called every node twice, and made each node save its catalog and visit all its replicas. Each version also started a round of the controller.
A whole catalog of a million logs is 52 MB, which was encoded for each request and had to arrive within one call's timeout.

## Decisions

| Part | Chosen | Rejected |
|---|---|---|
| Placement counts | Each version has, per node, its logs, peers and copysets, and copies only the nodes that a delta touches. The controller's own counts went. | One map of all copysets, which each version would copy |
| Names | 1,024 shards. A creation copies one. | A base and a map of recent names, whose copy grew to a sixteenth of all names |
| Probes | Only the chosen hosts, and all nodes once one of those is silent. Silent nodes are remembered, and asked again for at most 20 ms. | A cached probe of all nodes, which would place logs on a node that has just died |
| Waiting | For the hosts and the calling node. Kafka partitions wait for all nodes, because a node counts a known topic's partitions in its own copy. | All nodes: 48 ms of paced calls at 60 nodes, and 1 s at 1,000 |
| Reconciler | A version that only concerns others, or only adds logs, skips the pass over all replicas. That pass took about 11 ms at 5,000. | |
| Transfer | Byte ranges of one encoding, which the sender keeps while it is read. One download per node, outside any call's deadline. | Pages by log ID, which could change their source but need a fuzzy snapshot |
| Status | A table of under 10 bytes per healthy replica. Logs with equal rows are examined once and counted. | A leader's word for its followers, which misses a follower that has not started. Hashes per copyset, which need a second call for every log of a dead node |

Only the reconciler's figure is of one change by itself.

Two wrong guesses were found by `TestLargeCatalogCrossesASlowLinkThatKeepsFailing`. Deltas seemed small enough for fixed responses of 256 KiB, but those never arrived at
50 kB/s. With adaptive sizes, concurrent calls still fetched the same deltas and timed out together in some runs. A backlog of deltas is now a download too.

## Results

`bench/logs` on 24 cores of one AMD EPYC virtual machine with one disk, with TLS, alternately, three runs each. `bench/controller` ran on eight other cores beside
the new version only. CPU steal was not recorded; the host kept the cores waiting for 0.1 to 0.4% of the time.

| 100,000 logs on 60 nodes | v0.3.0 | 6096387 | Target |
|---|---|---|---|
| 50 creations/s: p50; p99 | 12 s; 20 s | 28 to 31 ms; **140 to 178 ms** | 100 ms |
| The same during a node's loss and its loans: p50; p99 | | 26 ms; **102 to 590 ms** | 100 ms |
| CPU of the median node during creations, % of a core | 35 | 11 | |
| `weir status`, median: idle; during creations | 0.8 s; 2.1 s | 0.18 s; 0.22 s | 1 s |
| The same beside a frozen node: median; slowest | | 0.3 s; **1.3 s** | 1 s |
| Restart: ready; healthy | | 0.9 s; 1.2 to 1.7 s | 3 s |
| Idle CPU of the median node | | **2.9 to 3.4%** | 3% |
| From 2 to 8 s after a node froze: median; second highest | | **3.3 to 3.8%; 6%** | 3% |
| First loans after the freeze, with `--lend-after 10s`, during creations | | 16, 16 and 20 s | |
| Missed, of appends to 80,000 idle logs in 5 s from one new client | | **5,409, 0 and 12,345** | 0 |

The first error of those misses was a route that the client had yet to look up. It made one call of 1,000 names at a time, so it fell behind 16,000 names a
second once a call took 62 ms. A call now has up to 4,000. Against `clienttest` with lookups of 60 ms, that took the longest wait from 1.5 s to 0.15 s. It is an inference that the lookups of the 60 nodes
were that slow. [Three later runs](quiet-runs.md#keys-and-many-logs), on 32 cores, missed none.

Two more changes were tried for the creations' p99, on twelve nodes of a busy machine, in three alternating runs: 259, 319 and 1,727 ms before, and 169, 4,736 and 338 ms after, which shows nothing.
The wait for new leaders no longer scans a node's other logs, which was 9% of its profile. Dropping the pause after a save was not kept. The slow runs look like a queue: the catalog
commits one change at a time, so 50 a second need fsyncs below 20 ms. Joining concurrent creations into one delta would end that, and was not built.

On twelve nodes, an idle node's time went to heartbeats and to the statuses for the controller's reports and the comparison of replicas. After a loss the
reports come every second instead of every five. Reusing the report of an untouched replica was not tried: it also depends on its followers' health.

## Group commit and idle reports

A node ran one change at a time, from its read of the catalog to the commit, and so did the leader. Now up to 16 small creations of a node run at once, and the leader puts the deltas that wait into one append. Each is rebased on the ones before it,
and keeps its own version. A host also ends the pause after a save of its catalog, of up to 200 ms, for a log of its own. Joining creations into one delta on the calling node lost on paper: it does nothing for calls through many nodes.

A profile of an idle node had 18% in the controller's reports, and as much again in building statuses. A report of a leader with only current voters is now reused until its replica has an input, a follower's disk
changes, or a minute passes. The comparison of replicas no longer asks the stores for their sizes.

100,000 logs on 60 nodes, on 32 cores of an idle machine, alternately, with `-phase 7s -phases idle,create`. CPU steal was 0.1 to 0.9%. The changes were not measured separately.

| | Before | After | Target |
|---|---|---|---|
| 50 creations/s: p50, ms | 25, 23, 23 | 22, 23, 22 | |
| p99, ms | 179, 101, 97 | **107, 141, 118** | 100 |
| CPU of the median node during creations, % | 11.9, 11.3, 11.0 | 10.3, 10.4, 10.1 | |
| Idle CPU of the median node, % | 3.3, 3.3, 3.3 | **3.0, 3.0**, 2.7 | 3 |

So the queue was a wrong guess for this p99, which is the fifth slowest of 400 calls. The five statuses that the same node computes meanwhile, and a host's rewrite of its whole catalog, are the next suspects. The queue exists on slower disks:
with fsyncs of 20 ms in virtual time, 64 creations now take under 0.64 s, where their commits alone took 1.28 s. On twelve nodes of a loaded machine, one run each, the median during a repair fell from 425 to 39 ms and the p99 from 1.4 to 0.6 s,
and the CPU after a loss from 5.5 to 4.2%. The status beside a frozen node was not changed: it waits for half of a timeout that is 1.4 s at 60 nodes.

### The slow creations

Both suspects were wrong. On eight nodes with 14,000 logs, the slow calls were spread over the whole run, and timers around each step of a creation showed two waits:

| Wait | Cause | Now |
|---|---|---|
| For the leader, 75 ms on average | The first voter asks for pre-votes at its start. Voters that have not started abstain, and it then waited for a campaign interval of 50 to 100 ms | In term 0, it asks again after 6, 12 and 25 ms. With unequal disks in virtual time, the slowest creation took 114 ms before, and under 60 after |
| For the calling node, 54 ms on average | A voter of the catalog pauses after each save, and only a log of its own ended that pause | A creation waits only for the hosts. The calling node has the change in memory |

Together they lowered the calls of over 60 ms, outside the statuses, from 9 and 26 of 300 to 1 and 0.
With 100,000 logs on 60 nodes and 32 cores, alternately, the p99 of 300 creations was 379 and 158 ms before, at 5 and 3% of CPU steal; a third run timed out. After, it was 57, **105** and 94 ms, at 0.3, 10 and 1.5%.
While a node is frozen, the creations of the half second in which a node first probes it still take 0.52 s.

### The status beside a frozen node

The slow status was not the half timeout. A peer's first answer may precede its suspicion, just after the freeze or after a loan has made it a peer. The survey then waited for the whole timeout, and for a relay through that peer: 1.6 to 2.2 s on 5 and 12 nodes.
After half of the timeout it now asks those peers again. The slowest of five statuses during the loans then took 0.64 s instead of 2.2, in one run each on 12 nodes; 60 were not measured. A node without any replica has no peers, and still gets the whole timeout until its connection fails.

## The status that stayed degraded

With 100,000 logs on six nodes that shared two cores, v0.3.0 was ready 3.8 s after a restart, but healthy only after 32 s. The problems were "does not answer" for nodes
that worked. Each had a fixed second to build and send 50,000 messages, while the restart made the controller ask for all leaders every second. The table, and a timeout
that grows by 30 µs per replica, end that. With 200,000 logs on twelve cores, a node is now ready after 2.4 to 2.8 s and the status is healthy after 3.2 to 3.4 s. A status takes 0.7 s.

## A million logs

`bench/controller -logs 1000000 -lose-zone`: five real nodes on one core each, and 996 modelled ones. The controller's zone freezes, and a real node joins 30 s later.

| | Longest acknowledged wait | Missed | The new node is ready after |
|---|---|---|---|
| Default memory, 1,000 appends/s per node, three runs | 0.28, 1.02 and 1.23 s | 0, 0 and **425** of 750,000 | 7.9 to 9.0 s |
| 2,200 MiB, 200 appends/s, four busy cores, before the paced commit | 1.35 s | 0 | 7.4 s |
| The same after it | 0.45 s | 0 | 11 s |

The outcome of the 425 was not recorded. The repair is slow: after two minutes, at most 7% of the logs had their replacement, because each round examines every log in a fifth of one core.

The wait of 1.35 s has the shape of [journal-17](bug-journal-17-stall-during-a-repair.md): it came with the first commits of the repair, on a controller whose core was 82% busy.
In its profile, garbage collection took 35% and the commit 21%. Each of a plan's 100 parts decoded all earlier parts again, without a pause, and each delta copied the list of logs of
every node that it touched. Now a part decodes only others' deltas, 20 ms separate the parts, and a node's list has a short overlay. The last two rows are one run each, and loans
were added between them. Waits of a second remain in the first row; a collection of the controller's gigabyte of heap on one core is the likely cause.

In virtual time, `TestLossInALargeClusterDelaysNoLogWithAMajority` found no stall in the protocol: the longest wait was 0.32 s when a zone of 120 nodes was lost, and 0.22 s when 16 of 300 were.
The latter took 11 GB and ten minutes, so 1,000 were not run.

## Not done

Every node still holds the whole catalog, 400 bytes per log. The peer port, which is the fallback while gRPC is blocked, sends it in one piece. The status of a million logs was not measured.

## Independent test

Eight real processes with 8,000 logs took about 1,300 creations, updates, moves and deletions through all nodes, during a join, kills, a power loss, freezes, erased catalog files and links of 100 KB/s.
Every confirmed creation and deletion held, each log ended with three replicas, and `weir verify` passed. After two more kills, the status counted the same 1,331 unavailable logs as the nodes' own lists. That was one run.

The smaller share of keys broke the rolling upgrade, because keys reach no file before cluster version 4. Three nodes with a limit of 256 MiB went from v0.3.0 under keyed appends to four logs, one run each:

| Budget of keys before version 4 | Missed of 930,000, with 18 MB of keys | Missed of 1,560,000, with 46 MB; peak resident memory |
|---|---|---|
| 3/64 | 201,153: all, from the first upgraded node to the last | 370,164; 241 MiB |
| 5/16, as in v0.3.0 | 0 | 62,613; **313 MiB**, when the version rose and all logs filed their keys |
| **13/64: with the unused shares of filters and uploads** | 0 | 230,229; 235 MiB |

With 30 MB of keys, the last missed 6,163 in the three seconds after the version rose, and reached 255 MiB. A run with the first budget, 42 MB of keys and 4,000 logs reached 262 MiB.

A later test upgraded with 37 and 41 MiB of keys under 10,000 keyed appends/s. Neither run missed an append, but the second reached **265 MiB** on one node. So the budget cannot grow, and no fix was tried.

The group commit took 5,800 creations on five real processes, twelve at a time for five names, through one or all nodes, a quarter with a timeout of 5 ms. Kills, freezes, power losses and, in one of two runs, the upgrade from v0.3.0 overlapped them.
Each call had its own retention, which showed whose log existed. Every success had created exactly its logs, and no refused call any. With reused reports, the status named a frozen node and its degraded logs at once, and all its replicas were replaced.
