# snapshot-commits: a snapshot delayed a busy disk's commits by up to twice their target

Found by `TestSnapshotSourceKeepsTheCommitsOfBusyDiskShort/distant_volume`, with commits of up to 58 ms against a bound of 40 ms and a target of
29 ms. `TestSnapshotTakesWhatBusyDiskCanSpare` failed too, and v0.2.0's scheduler reaches 54 ms there. The tests run in virtual time, so only the order of
goroutines varies, and the race detector shuffles it. [An earlier fix](bug-rest-window-overshoot.md) had removed a smaller cause.

## Causes

1. **A new consumer inherited a window that the disk had never sustained.** The window may be 2.5 times its use, and the use was the *peak* of
   the bytes in flight. In some orders, apply had four requests in the window for a moment of each interval. That kept it at up to 2.5 MiB, which the
   snapshot then filled all the time. The disk could spare about 0.7 MiB.
2. **The window overshot after each probe.** On a disk that is 85% busy, each commit lengthens the next, so the latency follows the window only after
   about seven commits. The controller looked only at the latency's level, and grew the window to twice what the disk could spare.

## Fix

1. The use is the mean of the bytes in flight.
2. The window is also multiplied by the root of the previous latency over the current one, within a factor of 1.25. This applies while the target is
   above its minimum, as the probe does.

| Scheduler | Runs that failed | Longest commit | With the race detector | Longest commit |
|---|---|---|---|---|
| Before | 4 of 1,000 | 49 ms | 89 of 240 | 58 ms |
| With the first change | 0 of 1,000 | 37 ms | 1 of 480 | 41 ms |
| With both | 0 of 2,000 | 36 ms | 0 of 2,000 | 37 ms |

The existing tests are unchanged.

## What failed

All but the last ran on a model with a few nanoseconds of random delay for each request.

- **Slower growth** (the fourth root) starved a snapshot beside a constant foreign latency: 4% of the disk, from 24%.
- **Faster shrinking** still reached 40 ms.
- **Damping before the limit on growth,** or growth by an extrapolated latency, left a snapshot under 12% of the disk that serves in order.
- **Damping on fast disks too** lowered the use of that disk from 57% to 56%, and at times below the test's 55%. Its commits are so short that there is no lag to damp.

## Cost

A consumer that works in short bursts keeps a smaller window between them. An independent test compared 14 settings of throttled disks on real processes.
Only a nearly saturated disk of 40 MiB/s differed: snapshots fell from about 14.9 to between 11.8 and 13.7 MiB/s, and the p99 of appends from between 361 and 957 ms
to between 230 and 334 ms. Physical disks were not measured.

## Tests

Both are deterministic. Without the fix, `TestShortBurstsLeaveNoLargeWindowToNewConsumer` grants 10 requests at once, and
`TestLatencyOfBusyDiskStaysNearTargetAfterProbes` exceeds the target by 22% instead of 10%.
