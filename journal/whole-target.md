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
