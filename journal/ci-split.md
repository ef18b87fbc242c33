# CI on 8 cores

## The problem

`.ci/run` was written for 32 cores. On 8 cores and 32 GiB it was stopped after 148 minutes and 38,000 s of CPU time, and its race detector ran out of memory.

## The split

| Option | Verdict |
|---|---|
| Fewer seeds, larger strides | Rejected: it weakens the checks. |
| `-run .` on each package with a long test | It repeated those packages' short tests, and took 2,700 s of CPU time. `.ci/run` now selects the long tests by name. |
| The race detector on every package in real time | 3,400 s, most of it in the store, the engine, the controller and the catalog. The sample has the packages with most goroutines, which take about 500 s. |
| Acceptance tests alone on the machine | They used 575 s of CPU time in 424 s. The long tests in virtual time and the sample of seeds now run beside them, with half of the threads and the lowest priority. |
| **All else in `.ci/extended`** | Its race detector repeats the sample, so that it covers every package without a second list. |

A mutation that no longer applies would only show in `.ci/extended`, so `.ci/run` checks that in a second.

## Packing `.ci/extended`

The figures are from one virtual machine with 32 cores, 63 GiB and 2% of steal, with an empty build cache.

| Step | Threads | Time, s | CPU time, s | Memory |
|---|---|---|---|---|
| `race-real-time` | 32 | 213 | 2,300 | 11 GiB |
| `race-large-clusters` | 3 tests of 6 | 1,217 | 6,600 | `TestSeeds` 19 GiB |
| `race-clusters` | 4 packages of 5 | 1,177 | 8,500 | `fencing` 16 GiB; it sets the time |
| `race-core` | 4 packages of 6 | 772 | 2,000 | |
| `sweep`; `flip-sweep` | 10 | 731; 113 | 5,700; 930 | 2 GiB |
| `simulator-mutations`; `fencing-sweep` | 6 | 114; 69 | 1,000; 215 | |
| `seeds`, in an earlier run | 10 | 713 | 6,300 | 2 GiB a thread |
| `seed-mutations`, in a run of its own | 14 | 38 of 39 in 370 | 5,000 | 2 GiB a job |

The steps before the seeds took 24 minutes and at most 37 GiB. The last mutation had run for 6 minutes when the machine was returned.

The first whole runs passed: `.ci/run` in 1,306 s with an empty test cache and at most 16.3 GiB in use, and `.ci/extended` in 1,952 s. The steps of the former took 202 s for
`test`, 130 for `race-sample`, 412 for `long-real-time` and 486 for `acceptance`. That last mutation, of a holder's release, now also reverts the [holding of stores](held-stores.md), and fails seed 9 after 7 minutes.

What failed:

- **One group for the race detector in real time** took 435 s, during most of which `internal/storage/store` and `test/compatibility` ran alone.
- **Three packages at a time for the race detector in virtual time.** `test/virtual` ran its serial tests for 12 minutes on 1.3 cores, and kept the 14 GiB of its
  largest test. Beside the seeds, the machine had 51 GiB in use. In a second run the [race detector crashed](bug-race-detector-crash.md) in that package, which
  would have repeated all of it. Each test of the four largest packages now has a process of its own.
- **`TestWriteArchive` found port 20910 in use.** That machine's ephemeral range begins at 16384. The archives store their ports, so the script ran in a network namespace afterwards.

Not tried: a process for each test of `fencing`, and starting `TestSeeds` first. Twenty cores are idle during the last five minutes of those two.

## The rolling upgrade on a busy machine

`TestRollingUpgradeMissesNoDeadline` once reached its check after 119 s, against 90. That time is the sum of the test's own steps: seven restarts, eight runs of
`weir verify`, 32 reads and ten benchmarks. The check only ensures that the load outlasts them. Beside other work they took 23, 29 and 64 s.
In the timed run of 29 s, the cluster version rose within 0.2 s of the last node's restart. So the cause is the test's need for CPU time, and the test is unchanged.

## Flaky tests that stay open

`TestManyProducersOnManyLogsKeepTheMemoryLimit` passed 12 runs at a load average of 40, with a peak of 95 to 97 MiB against its limit of 128.
[The late verdict](bug-late-verdict-on-packet-loss.md) has a second attempt. The others were not examined again.
