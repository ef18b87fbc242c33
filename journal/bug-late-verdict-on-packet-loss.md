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

## A second attempt, not landed

In 150 further runs no verdict was late. Half came within 1.3 s, and the latest after 1.88 s. The two latest had 13 and 14 retransmissions in
their first second, where 25 are expected. The verdict follows 0.8 s after the estimate reaches 1.5%, so the remaining cause is the small sample.

A model of the meter and the classifier, with the recorded rates of segments, compared these options. Its tail is lighter than that of the runs.

| Rule | Late verdicts in 100,000 | False verdicts after 200 ms of 10% loss | Median verdict at a tenth of the traffic |
|---|---|---|---|
| Unchanged | 11 to 42 | 3% | 2.5 s |
| An onset of 500 ms | 0 | 41% | |
| Evidence in proportion to the estimate | 1 to 3 | 15 to 25% | |
| `lossDecay` 0.8; 0.75 | 12; 9 | 1.3%; 0.1% | 3.3; 4.4 s |
| An onset of 500 ms that counts only intervals with a new retransmission | 2 | 0 | Not modelled |

The first three trade one error for another. The last is the one to build: it needs the meter to tell the classifier of each new retransmission.
