# thaw-busy: a new leader on busy disks keeps answering `busy`

Fixed later: see [needed-replicas.md](needed-replicas.md#refusals-that-outlast-an-overload).

Found by repeated runs of the scenario `thaw-on-busy-disks-leader` on a machine of 32 cores with a load of 35 to 90. It failed in 1 of 24.

## Cause

An overloaded node admits 40 ms of its measured capacity. A publisher with a queue fills that in a few round trips, gets `busy`, and pauses for 50 ms.
The commit rate thus stays below the measured capacity, which never rises, and the refusals keep the state. That outlasts the overload: on idle disks,
one log with 400 appends/s of 16 KiB still had a third of them refused.

## An attempt that was not merged

The allowed queue shrank only while admitted appends queued, and otherwise grew at the same rate.

| Runs with lasting refusals | Without | With |
|---|---|---|
| One publisher after an overload, in virtual time | 7 of 8 | 0 of 28 |
| That case on real processes | 2 of 3 | 0 of 3 |
| The scenario in virtual time, with a second node frozen for 1.2 s | 3 of 10 | 1 of 10 |

In 20 cold starts on disks of 3 MB/s, the lowest goodput fell from 1,200/s to 1,187, where the test needs 1,186. In 300 more each, that test failed twice without the change and 4 times with it.

An independent test then let the disks alternate between 5 MiB/s for 3 s and no limit for 0.8 s (throttle-1). With the change, 1,212 to 2,874 of 16,800 appends timed out in 5 of 5 runs,
and 9 to 16% of the quiet logs' appends. Without it none did in 8 runs. The allowed queue and the capacity both grow while the disk is fast, and the limit is their product.

## Test

`TestRefusalsOfOnePublisherEndAfterAnOverload` is an expected failure. It repeats its case until the refusals last, up to 20 times.
