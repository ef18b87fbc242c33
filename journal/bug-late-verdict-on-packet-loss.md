# A leader with 5% packet loss sometimes handed over too late

Found by `TestSlowLeaderIsReplacedAndNamed/loss=5%`, which failed 4 of 240 runs. The verdict came 2.05 s after the onset, and the test
allows 2 s.

## Cause

The loss meter counts the worst peer as the second worst, so that a lossy peer is not blamed on this node. With about 100 segments per
second and peer, the worst is mostly the worst by chance, and the rule cut a real loss too. The estimate then stayed near its
threshold.

## Fix

The worst peer's count is cut only beyond one standard deviation. The options were compared on the counts of 200 recorded runs, and
on 100 simulated minutes each of a node that must stay healthy:

| Rule | Verdicts after 1.8 s or more, of 200 | False verdicts: one peer at 5%, the others at 0.2% | An idle node at 0.5% |
|---|---|---|---|
| Before | 6 | 0 | 0 |
| One standard deviation | 1 | 2 | 0 |
| Two | 0 | 35 | 1 |
| No tolerated retransmission | 1 | 1 | 17 |
| A threshold of 1% instead of 1.5% | 0 | 4 | 0 |

The threshold was kept, because it also decides when a loss on all nodes is blamed on one.

## Cost

The false verdicts above, each of which moves a node's leaders. The estimate is statistical, so a late verdict stays possible.

## Tests

`TestOnlyLossTowardsMostPeersCounts` has the new estimates, 24 and 19 for 22 and 18. The test that found the bug is unchanged.
