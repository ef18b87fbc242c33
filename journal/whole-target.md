# The whole target as one scenario

Each part of the target had its own benchmark, and none ran keys, many publishers, idle logs, readers, uploads and overlapping faults together.
The scenario must run on one machine and on many, and must kill and erase nodes there.

| Option | Why not, or why |
|---|---|
| Extend `test/fault` | It owns its node processes, and keeps its history in one process |
| A driver that reaches the machines through a remote shell | It needs credentials and a second implementation for one machine |
| Every machine follows one schedule by its own clock | Chosen: `bench/target`. One machine is the case in which all hosts are equal |

The schedule cannot wait for an event, so `-preparation`, `-repair` and `-verification` need slack. Each generator creates its own token with a node's certificate, so no secret
travels after the start.

## First runs

Both ran beside other work, at load averages of about 40 on 32 cores, with TLS, a key on each append, SeaweedFS, 2,000 appends/s and `--repair-after 40s`. They show that the parts fit, not their speed.

| | 6 nodes, 2,000 logs, 300 publishers | 9 nodes, 20,000 logs, 1,000 publishers |
|---|---|---|
| Missed | 0 of 344,000 | 0 of 362,000 |
| p99 when steady; with one node slow and one lost | 21; 405 ms | 120; 381 ms |
| Longest wait, when a leader's fsyncs slow down | 1.24 s | 1.18 s |
| Every log has a spare; full redundancy | 13; 43 s | 24; 42 s |
| Restore: lost; appends resume | 4.5; 6 s, by copy | 5.2; 16 s, in place |

A review then found three checks that could not fail: a loss of over 10 s, a restore without a compared record, and a node that exits after the restore. The runs above precede those fixes.

## A fifth of the target on one machine

`bench/target/local.sh` ran once at bc95e110 on 32 idle cores without steal: twelve unpinned nodes, 20,000 logs, 3,000 publishers and 20,000 appends/s. None of 10,360,000 appends missed, and all were read back.
The steady p99 was 25 ms at 743 µs per append, and 374 ms with one node slow and one lost. Every log had a spare after 17 s, and full redundancy after 305 s. The restore took 72 s and lost 5.2 s.
A node that sees 32 cores does not batch at that rate, and made 1,300 group commits a second.

## The question for 60 machines

That run takes 25 of the 32 cores, so one machine cannot go further. It leaves open what grows with the cluster and not with a node's load: each node has 59 peers instead of 11, so an entry node's batches are a fifth as large,
and one controller lends, repairs and restores 100,000 logs of three replicas. Do 60 two-core machines carry 100,000 keyed appends/s with uploads through these faults, with what p99, and does the restore end within 5 minutes?
Fewer nodes would change the first of those, so it needs 60. The publishers need ten machines of eight cores, [as before](where-the-time-goes.md), and the 70 GB of incompressible uploads need the disks of eight more.

## The first run on 60 machines

Commit bc95e110 ran once, with tailing readers on the 1,000 busiest logs. The mean steal was 12% on the generators, and 12 to 48% on eight sampled nodes. All 70,103,983 acknowledged records were read back, and `weir verify` passed.

| Phase | Missed | p50; p99 in ms |
|---|---|---|
| Publishers start | 1.0%, all from one generator that began 2 s late. They now get 25 s to find their logs, not 15 | 74; 1,522 |
| Steady | 9 of 4 million | 58; 422 |
| One node slow, one lost | 419 of 4 million | 74; 679 |
| Its repair | 0.06% | 86; 690 |
| Zone lost; it returns | **6.6%; 18%** | 399; 1,808 and 541; 1,878 |
| Publishers restart; rolling restart | 2.4%; 1.1% | 157; 1,377 and 131; 1,146 |

Every log had a spare after **55 s**, and full redundancy after 367 s. **The restore had reached 4,050 of the 10,000 active logs when it was stopped after 6.5 minutes.**

**The machines are full of packets.** The node's process had a third of the two cores, at 410 µs per append. The tunnel and the kernel had nearly half, and a seventh was idle. A node sent 9,000 packets a second: 4,000 between entry nodes and leaders,
3,600 to publishers and readers, and 900 to its replicas' peers. Forty such machines cannot carry the peak. Two ways to save packets were tried on a new cluster of the same machines, without readers, in one run each:

| | p50; p99 in ms | Missed |
|---|---|---|
| 20,000, 40,000 and 60,000/s | 14; 50, then 22; 92, then 25; 133 | None |
| 100,000/s | 43; 295 | None |
| An entry node sends to a leader every 32 ms instead of 8 | 50; 300 | None |
| Publishers connect to the leaders, 2,500 connections on a node | 33; 1,385 | 5% |
| A node and a zone are lost: 8 ms; 32 ms; 8 ms again | 228; 1,300, then 238; 1,290, then 318; 1,410 | 2.6%; 3.2%; 2.5% |

The guess was that direct publishers would halve the packets. A node sent 4,300 data segments for its 1,700 appends, more than before; the excess was not traced. The longer interval gained nothing. Neither was kept.

**The loans waited for a limit.** A node took 256 new replicas at a time, the lost node's placement groups had six lenders, and each batch took three rounds of 3 s. That limit is for copies of history. With 2,048 for loans without history,
all 5,010 logs had a spare between 21 and 26 s after the kill of the controller's node, and 0.005% of the appends missed. That run had no slow node.

**The restore was quadratic in the nodes.** Each of the 60 read the directories of all 9,000 tail objects, and began again after one failed request. Twelve nodes had hidden that.

## The second question for 60 machines

The loans, the restore and the clients under overload have changed since, and eviction is released. Only the same 60 machines show what that gains at the peak, and whether the restore now ends. A shorter run at 40,000/s then shows
whether the misses come from the faults or from the machines' capacity.

## The second run on 60 machines

Commit b50569a9 ran once on other hosts, which were far busier. The nodes' steal had a median of 17%, four had 30 to 59%, and the generators had up to 37%. [The manual](../docs/performance.md#the-whole-target) has the phases.
Of 71 million appends, 5.9 million got `busy` and 1.8 million timed out. All 63,272,818 acknowledged records were read back, and `weir verify` passed.

That is nine times the misses of the first run, so the two commits then ran in turn on those machines, once each, without readers or a read-back. A second pair was cancelled to leave time for the run at 40,000/s.

| Missed; p50, p99 in ms | bc95e110 | b50569a9 |
|---|---|---|
| 60,000/s | 3 of 600,000; 83, 570 | 1; 79, 499 |
| 100,000/s | 0.27%; 189, 1,094 | 0.32%; 163, 1,082 |
| 60,000/s, a zone killed | 5.8%; 318, 1,760 | 1.3%; 249, 1,605 |

The first commit had had a p99 of 133 ms at 60,000/s on the earlier hosts. So the hosts explain the difference, as far as one pair can show.

- **Spares.** The loans took effect only from 31 s after the loss, beside the slow node and the two with the most steal. The cause of that delay was not traced. All but 66 logs had a spare after 44 s, and all after 83 s.
- **The restore** ended after 8.5 minutes, at about 30 active logs a second. In the first run, the machine with the store's metadata was 90% busy; it had twice the cores in this one. Each node still reads every tail directory, and each log's keys take one request
  for every 5 s since its last key object. This backup had 12 minutes of tail objects. With three hours of them, expect about ten times as long. An index that gathers a node's keys over minutes would remove that, and needs a new kind of object.
- **The comparison of the restored records did not finish.** A page of 10,000 records of a quiet log timed out after 45 s, while all nodes copied their history from the same store. No node had exited. So this run does not show how much its restore lost.

## The run at 40,000/s

The same commit and machines then ran at 40,000/s, with 45 s instead of 6 minutes for the repair. It missed 15,257 of 13,400,000 appends, and 14,345 of those while the zone was lost or returned. All 13,384,754 acknowledged records were read back.
So the lower rate removes 99% of the misses, but not all: six nodes had 30 to 48% of steal, and a log that has lost a zone needs both of its other nodes. That explanation was not checked log by log.

Every log had a spare after 21 s. The restore took 205 s and lost 5.1 s, and the 594,721 sampled records were unchanged. The report exits with 1, because the run ended before the lost node's repair, so `weir verify` could not compare its 5,000 logs and the catalog.

An append cost 957 µs, against 431 at the peak: a node takes about two thirds of a core at either rate.

## The duration of the tests

`go test ./...` took 6.5 minutes. The fault scenarios had the machine to themselves for 181 s, and then `test/safety` ran 200 s of tests in turn. `test/compatibility` took 330 s beside both.
Without `-run`, the command now runs eight scenarios and one survivor of each archive, and skips the long sweeps. `test/safety` runs six tests at a time. One run on an idle machine took 129 s.
`.ci/run` passes `-run .`, and so loses no check. An environment variable would have let Go's test cache skip the repeated tests, but every documented `-run` command would have needed it.

The virtual-time steps of `.ci/run` together held at least 86 GiB, of which the race detector takes about 65, and one was killed beside other work. They now run in two groups.

## A seed that failed the check of H3

Seed 1000015 failed twice in about 300 runs: a node had "deleted" offset 0 while a voter lacked it. The check read only file names.

- **Wrong guesses:** that an empty file explained it alone, and that the node had lost an uninstalled whole snapshot. A check that ignores such a transfer failed a forced case as often as the old one, in 13 of 105 runs.
- The node had never acknowledged offset 0, and had installed a tail. The check counted the file of a missing range without a successor as a copy, and so it did an uncommitted piece of a fetch.
  It now reads the names as the store does, and passed all 71 forced runs. Deleting a real copy still fails it. The seed's own failure was not reproduced under observation.
