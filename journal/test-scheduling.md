# Tests that failed only under load

## The problem

Three tests failed under the race detector, while the tests in virtual time saturated all 32 cores.

| Test | What happened |
|---|---|
| `TestInvalidAppendsDoNotAffectOthers` | An attempt of 1 MiB went unanswered for too long. The refusal of the next attempt then became a timeout. [Fixed since](bug-weakened-tests-oversized-append.md). |
| `TestForwardedAppendIsNotProposedAfterItsDeadline` | A plain gRPC timeout starts again at the first node. A slow first hop moves that node's deadline beyond the test's delivery. [Reproduced since](bug-journal-10-plain-requests.md). |
| `TestRecoverContinuesATrimmedLogThatLostItsWAL` | A new log had no leader yet. Reproduced with 16 packages on 6 cores. |

On 2 cores, four fault scenarios failed beside other packages. In `s3-small-limits` the median latency was 108 ms before the fault,
so the cluster was overloaded, and busy was the right answer.

## What changed

- The tests of `client`, `server` and `server/admin` run in virtual time, with the same assertions.
- `test/fault` takes a lock that the other heavy packages share (`test/machine`). No scenario's limits, timing or workload changed.
- One scenario runs for each core, not one more. With the lock alone, three scenarios still failed on 2 cores, which were 83% busy.
  Beside `growth` and one other scenario, `hung-disk-replaced` failed in both of two runs, and so it did on 2779beb.
- `TestMoveEndsIfTheControllerUndoesIt` presumed which of two nodes of a zone the controller relieves. It now accepts either.
- A package's timeout includes its wait for the lock. `test/safety` reached 588 s on 8 cores, so the README's command allows 30 minutes.
- A local cluster unlocks its directory explicitly. A child between fork and exec can keep the lock, which would explain one failed restart.
- The set-up of the lost-write tests once got busy, when it killed a follower 30 ms after the log's creation. The other follower had presumably
  not answered yet. The set-up now waits until both have the first record, and still accepts no error.
- Since c2d8678 a node with four threads is not busy at 7,000 appends/s. The two tests of a busy node's publishers now give it two threads, with the same load and bounds.
- `.ci/run` first runs what depends on real time, one step at a time, and then all other steps together.

## Tests that still fail at random

Virtual time does not fix the order of goroutines. These failures are real misses of a target, so the tests are unchanged.

| Test | Failed runs |
|---|---|
| `TestSlowLeaderIsReplacedAndNamed/loss=5%` | 1 of 100 |
| `TestColdStartOnDisksOfThreeMegabytesPerSecond/three_times_the_peak` | 1 of 89 |
| `TestColdStartOnDisksOfThreeMegabytesPerSecond/below_the_peak` | One in `.ci/run`, with 38 refusals, and then 0 of 168 |

## Rejected without building

| Option | Why not |
|---|---|
| `go test -p 1` in the README | It also compiles one package at a time. |
| A low priority for the tests in virtual time | `test/safety` starts real nodes and is just as heavy. |
| One scenario at a time on 2 cores | About 70 scenarios would take about 15 minutes. |

A profile of the tests in virtual time is flat. The race detector makes them ten times slower: 20 s against 2 s for one slow-node case.
