# flow-3: logs never commit after a restart with a lower backlog limit

Found by the independent test of flow control. After a crash under load and a start with a lower `--backlog-limit-bytes`, 7 of 16
logs refused every append.

## Cause

After a restart, the whole backlog counts as uncommitted. It exceeded the new limit, so the followers refused the entries before the
leader's no-op, and only a commit could have freed credit.

## Fix

A follower that has checkpointed all that its leader has committed takes those entries whatever its own limit. It then holds no
more than the leader, so equal limits are still never exceeded.

A lower `--memory-limit` did the same to the node's limit. The holder of a reserve slot may now pass that limit, but only while
the node has no committed backlog that apply could free.

## Cost

Until the first commit, a replica can hold as much as its leader accepted under the former limit.

## Tests

`TestLogsCommitAfterARestartWithLowerLimits`.
