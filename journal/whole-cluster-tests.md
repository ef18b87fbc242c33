# Whole clusters in virtual time

## Problem

Every loss of acknowledged appends in v0.1.0 was in code that `test/sim` does not run: the WAL's recovery, the data
directory, membership, forwarding and the client. Random faults on real processes lost nothing in 6.5 million appends,
because they rarely reach the states in which one disk matters.

## Options

| Option | Result |
|---|---|
| Extend `test/sim` | It replays exactly, but only code without goroutines. The WAL, gRPC and the client would be models again. |
| More scenarios on real processes | Every timeout costs real time, and a link cannot hold bytes without a proxy. |
| The real daemon under `testing/synctest` | Chosen. A seed does not fix the order of goroutines, but both failing seeds that were repeated failed again. |

## What the product needed

- `daemon.Host` carries the file system, a `socket.Network` and the seed. Heap and thread tuning stay in `daemon.Run`.
  A lint rule keeps `os` and `net` calls out of a node's code. Only certificates and the configuration file bypass `vfs`.
- Eleven mutexes are held across I/O or a wait, and became `iolock.Mutex`. Reading found ten. A seed found the
  eleventh: the connection pool closes gRPC connections under its lock.
- `pace.Sleep` uses no timerfd on a clock without a monotonic reading, which identifies a bubble.

## The network

`net.Pipe` and gRPC's `bufconn` have no delay, and a proxy goroutine for each direction doubles the wake-ups. Here a
writer computes each segment's arrival time and sets the reader's timer. At a limited rate, a connection schedules one
segment at a time, so that a heartbeat does not wait behind megabytes and a healed link is fast at once.

Three wrong guesses:

- A write could fail before the connection's reader saw the reset. gRPC then retries a call without a pause until the
  reader closes the transport, and virtual time never reached that moment. Both now fail at the same instant.
- A timer that is due fires only once every goroutine of the bubble is blocked, so the same loop returned once in about
  1,200 seeds. A wake-up that is due now uses a channel.
- Held bytes seemed enough for late requests. But a held request arrives together with its cancellation, and 60 seeds
  missed the removal of cursor fencing. A delay of 4 s keeps the two apart, and seed 2 finds it.

## Speed

All figures are single runs on a machine that other work kept busy.

| Run | CPU time |
|---|---|
| Form three nodes, create a log, append through each | 30 ms (elapsed) |
| One seed: on average 21 virtual seconds, 720 checked appends and 550 reads | 1.7 s |
| 15 nodes, 500 logs, 10,000 appends/s for 10 s, one thread, files as byte slices | 22.0 s, of which 8.9 s in the kernel |
| The same with files as shared sectors that omit zeros | 15.7 s, of which 1.1 s in the kernel; 24.1 s in a later run |

A WAL frame is padded to 4 KiB and segments are pre-written, so 35% of the first profile was page faults for zeros.
The rest is flat: the event loop has 17%, and the scheduler and timers much of the remainder. Four threads shortened
the first large run by only 15%, because events at different virtual times cannot overlap. Run clusters side by side.

## What a seed checks

A deletion or a forced recovery ends a `history.Period`: the log is read in full just before, and the promises apply to
the calls that lie within one period. Across a forced recovery, every acknowledged append must be in the log or in an
archive. A second disk is damaged only after the status has been `healthy` and `weir verify` has passed, as an
operator would do it. A block-level rollback is drawn only while the other nodes run.

`damage-holder` aims at the dangerous state: the minority lags, a holder is killed at the instant of an acknowledgement
and damaged, and the other holders are unreachable. Before the WAL kept the identity of its last write, 39 of 200 seeds
failed.

Not drawn: mixed versions, and a second cluster at one address. Progress, retention and more faults [came later](seeded-coverage.md).

## Findings

| Finding | Outcome |
|---|---|
| A drained node that lost its disk never got its replicas back, so three nodes stayed degraded. | Fixed in the controller |
| The status was `healthy` before a restored node had durably cleared its mark. A crash and a second damaged disk then stopped a log for good. | Known, and fixed separately |
| The reconciler looped while the time equalled its save deadline, which in real time lasts a nanosecond. | Fixed |
| After a forced recovery on three nodes, a drained node keeps the log at one replica. | At first avoided in the scenario. Fixed after it failed six more seeds: a drained node is the last choice. |

## Mutations

`test/virtual/seeded/mutate.sh` reverts one protection at a time. The table has the lowest failing seed.

| Reverted protection | Only the related action | All actions, 150 seeds | Symptom |
|---|---|---|---|
| Vote floor after a damaged last write | 1 | 12 | Lost appends |
| End marker of the WAL | 1 | missed | Never healthy again |
| Detection of a restore in place | 1 | 20 | Never healthy again |
| Deletion waits for the replicas | 11 | missed | Lost appends |
| Archives | 1 | 24 | Lost appends |
| Catalog histories | 1 | 37 | Never healthy again |
| Cursor fencing | 2 | 3 | Wrong cursor |
| Send times | 1 | 21 | Duplicate |
| Token refresh after a restart | 18 | 71 | Revoked token accepted |
| Token check before a change | 18 | 35 | Revoked token accepted |

The default mix dilutes each case, so the script selects the related action. It counts a seed only if that passes
without the mutation. Three mutations failed at the same seed, and the first version could not have told them from a
broken baseline.

## Runs

Seeds 3,000 to 5,499 took 9 minutes on 8 cores. One failed, on the drained node after a forced recovery. Another 120
seeds of `damage-holder` alone, 120 of the fencing actions alone and 20 under the race detector passed.

Seeds 10,000 to 19,999 ran on b6ecece. None lost an append or gave a wrong result, and seven never became healthy: six on the
drained node, and 19,381 because a forced recovery chose a survivor with damage that nobody had read yet. Both are fixed.
Seeds 20,000 to 29,999 then ran on 8d5a996, and all passed.
