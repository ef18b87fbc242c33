# probe-aliasing: a leader with a small CPU quota was not replaced

Found by `TestLeaderWithoutCPUTimeIsReplacedAndNamed`, which failed in 31 of 300 processes. Repeats within one process share the phase of
the aligned timers, so `-count` does not show that rate.

## Cause

Probes had the same period as a cgroup's quota, 100 ms. If they arrived in the 5 ms for which the node ran, they did so every time, and it measured no delay.

## Fix

Each step of the liveness monitor takes a random 80 to 100% of its former time. The test then passed in 300 of 300 processes.

## Cost

11% more heartbeats, and their timer no longer shares its wake-ups with the other periodic tasks.

## Test

`TestLeaderThatRunsOnlyAtTheAlignedTimersIsReplacedAndNamed` selects that phase.
