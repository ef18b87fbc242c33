# handover-1: a hand-over to very slow followers fails appends (open)

Found by an independent test of [the fix of seeded-1](bug-seeded-1-degraded-successor.md). One follower had fsyncs of 300 ms, the other a network
delay of 100 ms, and then the leader's disk hung. At 500 appends/s, 3,278 to 7,133 missed in four runs. Before that fix, three of four runs had no miss.
Followers at 50 ms cause none.

## Cause

The leader hands over after 1 s, although its followers still commit. The hand-over then met every cause of [journal-15](bug-journal-15-slow-fsyncs-everywhere.md):
the successor lost its election, and `busy` shrank the client's windows.

## Partial fix

With that fix, the original script misses 414 to 477 appends in three runs, all within two seconds. They wait for the same six writes in sequence.

Staying until the backlog nears its limit was not built. It would pass the script, but the same misses would follow at the limit, and reads that
need the hung disk would wait until then.

## Tests

`TestAppendsAfterAHandoverToSlowFollowersDoNotMiss`. `TestHandoverToSlowFollowersMissesNoAppend` is expected to fail.
