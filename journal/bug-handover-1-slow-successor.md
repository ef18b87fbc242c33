# handover-1: a hand-over to very slow followers fails appends (open)

Found by an independent test of [the fix of seeded-1](bug-seeded-1-degraded-successor.md). One follower had fsyncs of 300 ms, the other a network
delay of 100 ms, and then the leader's disk hung. At 500 appends/s, 3,278 to 7,133 missed in four runs. Before that fix, three of four runs had no miss.
Followers at 50 ms cause none.

The leader hands over after 1 s, although its followers still commit. Waiting for a backlog was considered and not built, because the same hand-over
would follow at the limit. The fix stays: without it, the log stops at that limit for as long as the disk hangs. There is no test yet.
