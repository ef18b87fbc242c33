# Placement in groups

## Problem

On a ring, a node had 16 peers, so few messages shared a packet, and a machine carried a fifth as much in a cluster of 60 as
in one of 6. [placement-and-balancing.md](placement-and-balancing.md) had rejected fixed groups because they cannot absorb one
new node.

## Options

| Option | Result |
|---|---|
| Strict groups of five to seven nodes | Not built. With three zones, a seventh node leaves three nodes at two thirds of the mean, and a group of five has one node that must hold every log. |
| Groups from the sorted node names | Not built. Removing one node would shift every later group. |
| Groups recorded in the catalog | Not built. Nodes that join one by one would be grouped by their order of arrival, and it needs a new field. |
| Groups of three | Not built. With a fifth of the logs on five replicas, all five links of a node carry traffic anyway. |
| Groups of six, derived from the shared logs, with borrowing at a cost | Chosen. |

Borrowing is one more term in the balancer's convex cost, so repair, growth and the conversion of a ring need no code of their
own. The cost is worth two replicas and 1% of the mean beyond the tolerance for counts. A busy log gives the count little
weight, so only quiet logs cross groups, and the extra links carry little.

## What it costs

From `go test -run '^$' -bench Costs -benchtime 1x ./internal/control/placement` at 88526cd, with 60 nodes in three zones and 2,000 logs, a fifth of
them with five replicas. The ring is 2779beb under the same benchmark. Groups of twelve, the design between them, are `groupSize = 12`.

| | Ring | Groups of 12 | Groups of 6 |
|---|---|---|---|
| Most peers of a node; with 61 nodes | 16; 16 | 11; 16 | 5; 15 |
| The busiest node's replica load at Zipf 0.8, as a multiple of the mean: at creation, balanced | 2.25, 1.34 | 1.96, 1.31 | 1.79, 1.44 |
| The same at Zipf 1.2 | 6.02, 4.05 | 4.68, 4.03 | 4.43, 4.07 |
| Copies to add one node | 171 | 180 | 251 |
| Copies to double the cluster | 3,488 | 3,785 | 3,888 |
| Logs without a majority after 2, 3 and 6 random failures: mean of 20,000 draws | 2.7, 8.2, 41 | 2.7, 8.3, 41 | 2.7, 8.3, 41 |
| Draws with any such log | 20%, 51%, 98% | 14%, 37%, 92% | 7%, 20%, 70% |
| The worst draw | 17, 46, 153 | 21, 66, 198 | 40, 101, 240 |

With 7 and 61 nodes the benchmark found two defects, and 9ca3180 fixed the first. An eighth node took 2,467 copies, against 878 on the ring
and now. The busiest of 61 nodes kept 1.65 times the mean load, and 1.20 only with 9ca3180, which was removed (see below). Going from 7 to 14 nodes still takes 5,501 copies, against the ring's 3,312.

A ring of 2,000 logs with three replicas becomes ten groups after 2,235 copies. Losing 5 of 100 nodes, with 745 replicas,
causes 1,346 copies within 90 s, because the groups with a gap also shed whole logs; the ring made 584. [sixty-machines.md](sixty-machines.md) has the time to restore
redundancy. Neither the conversion of a running ring nor groups of twelve were measured on machines.

Three bounds of existing tests encoded properties of the ring, and changed with the design. Going from 59 to 60 nodes takes up to
257 copies, not at most 150, because the completed group takes back its borrowed logs. In the controller's model the busiest node has
1.504 times the mean replica load against a bound of 1.5. The least loaded leader has 0.75 of the mean, not over 0.85: the
busiest log alone is 3.4 times a node's share, and leaves little for the others in its group.

[load-batching.md](load-batching.md) has the latency on machines. Groups alone gained little there.

## The busiest node

The busiest of 60 nodes had 1.5 times the mean replica load at Zipf 0.8. The first guess was that groups hinder the exchange of
logs. Mostly it was the even replica count: the busiest log alone is 1.09 of a node's share, and with the 95 quietest logs 1.33.

The controller's model has 2,000 logs of three replicas, and a range covers six assignments of the loads. The balancer's model is
`BenchmarkPlacementCosts`. Neither counts a leader's extra work, and none of this was timed on machines.

| Variant | Controller's model | Balancer's model: 60 nodes, 61 | Verdict |
|---|---|---|---|
| Before | 1.47 to 1.52 | 1.44, 1.65 | |
| Half the least gain of a move | 1.47 | 1.40, 1.64 | An alternating load never settles. |
| Every move rated by its mean gain, not its least | 1.48 | 1.33, 1.63 | One new node costs twice the copies. |
| A: that only beside an overloaded node, and every node below the mean is a destination | 1.45 to 1.49 | 1.34, 1.38 | Little by itself |
| No penalty for too few replicas | 1.36 | 1.40, 1.38 | A 61st node gets nothing. |
| B: excess load offsets missing replicas | 1.24 to 1.34 | 1.38, 1.55 | |
| A and B on every overloaded node | 1.22 to 1.34 | 1.33, 1.19 | Growth to 12 nodes ends with uneven counts. With a wider tolerance, an alternating load settles too slowly. |
| A and B only where one log has over half of a node's share | 1.20 to 1.36 | 1.30, 1.20 | Committed as 9ca3180, and removed again |

The last variant broke a promise of v0.1.0, which had been overlooked: replica counts end within 15% of even, and then stop moving.
The nodes of the busiest log kept about half their replicas, and needed 170 to 200 copies when the load ended. Its followers led 0.3 of the
mean load. That commit also loosened the tests of this promise, and an independent check found it. They are restored. With even counts,
no variant gained more than a few percent in the controller's model, so the busiest node stays at 1.5.

Of the three bounds that groups had loosened, only the copies from 59 to 60 nodes became tighter, from 300 to 262.

## Small clusters

Going from 7 to 8 nodes copied 2,467 replicas, where 850 are needed, because the remainder formed a group that borrowed from all
other nodes. A cluster below twelve nodes is now one group, and copies 878. Its twelfth node divides it once.
