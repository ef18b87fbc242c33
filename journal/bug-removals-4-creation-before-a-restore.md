# removals-4: a log that is created before its restored nodes start waits for an operator (open)

**Found by** the independent test of the fix of [early-creation](bug-early-creation-after-a-restore.md).

**Cause.** With too few reachable nodes, a creation also uses unreachable ones. If those then start from copies, the log may have acknowledged appends
on them in between, as far as they know.

**Why it is open.** No fix was built. Taking the replicas as new could lose appends. Refusing each creation with an unreachable majority would break programs
that create logs during an outage.

**Test.** `TestLogThatIsCreatedBeforeRestoredNodesStartIsAvailable` is expected to fail.
