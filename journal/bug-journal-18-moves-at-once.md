# journal-18: balancing has no cluster-wide limit

Known from [the runs on 60 machines](sixty-machines.md): the controller started 189 moves in one round, and the p99 rose to 550 ms.
The controller's model with 42 nodes and 2,000 logs had 215 moves in progress after a rise of the load.

## Cause

Moves were limited only for each source and each destination, so all nodes could start theirs together.

## Fix

Balancing starts no move while 64 are in progress, or one per node in a larger cluster. Repairs count, but are not limited. A move that
waits for an unavailable node does not count, or a few dead nodes would stop all balancing.

A first version went on searching at the limit, and so passed over logs. It failed two existing tests of the final balance by 0.3%.
The search now pauses. Over six assignments of a Zipf load, the busiest of 60 nodes ends at 1.47 to 1.51 times the mean, and at 1.47 to
1.52 without a limit.

## Cost

A large rebalancing takes more rounds. Neither that nor the effect on latency was measured on machines.

The [rebalancing that never finished](health.md) ran beside injected faults. It was not reproduced: the model settles in every case.

## Tests

`TestBalancingMovesHaveAClusterWideLimit`, `TestMovesToUnreachableNodesDoNotUseTheClusterWideLimit`.
