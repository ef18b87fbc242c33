# commands-1: `weir node drain` waited for logs of other nodes

**Found by** the independent test of commands.

**Symptom.** With 60 logs unavailable on another node, the command timed out although the drain was complete.

**Cause.** Status lists at most 20 logs. Since [upgrades-7](bug-upgrades-7-early-drain.md), the command assumed that any unlisted one may be on its node.

**Fix.** Status reports `unavailable_log_count` for each node, and the command uses that.

**Cost.** A server of v0.2.0 omits the field, so the command still waits there.

**Tests.** `TestDrainWaitsOnlyForUnlistedLogsOfItsNode`, `TestStatusCountsTheUnavailableLogsOfEachNode`.
