# Placement and balancing

## Problem

A node should have about 16 peers at any cluster size, every log should span zones, and load should end even and then
stop moving. Replicas also move leaders away from slow nodes by themselves, and a balancer must not move them back.

## Copysets

Options: fixed groups of nodes, a greedy choice that avoids new peer pairs, and a window on a ring. Fixed groups cannot
absorb a single new node, and the greedy graph depends on history. We built only the ring: zones interleaved, and a log's
replicas at most 8 positions apart. Results of `placer_test.go`, with 3 replicas unless stated:

| Nodes | Zones | Logs | Replicas per node | Most peers |
|---|---|---|---|---|
| 9 | 3 | 2,000 | 666 to 667 | 6 |
| 60 | 1 | 2,000 | 99 to 101 | 16 |
| 60 | 3 | 2,000 (5 replicas) | 166 to 168 | 16 |
| 999 | 3 | 10,000 | 29 to 31 | 12 |
| 6, grown to 12 | 3 | 2,000 | 488 to 512, after 2,928 moves | 8 |
| 30, grown to 60 | 3 | 2,000 | 95 to 105, after 4,566 moves | 12 |
| 59, grown to 60 | 1 | 2,000 | 97 to 102, after 98 moves | 17 |

The least possible for a doubling is 3,000 moves. Going from 30 to 60 takes half as many again, because new nodes join the
ring in one stretch and replicas cross it in steps. Growth can leave a node slightly above 16 peers.

## Two wrong guesses

**Visiting logs in ID order.** Replica counts ended even, but in the controller's model one old node's leader load was 62%
off the mean. Under a Zipf load the first logs are the busiest, and they had moved entirely to the new nodes, where no
leadership transfer could undo it. With a shuffled order, leader loads end between 0.97 and 1.03 of the mean. Replicas are
still balanced by count, not by load; the shuffle makes that even only on average.

**Treating the catalog like any log.** On real processes, growing from 6 to 12 nodes stalled three times for 10 s. The
catalog's replicas were being moved for balance, the controller moved with them, and each new controller waited out its
hold-down. The catalog now moves only for repair or zone diversity.

## Not fighting the replicas

The controller judges a node by the same thresholds at which replicas give up leadership. That is not enough, because a node
without leaders can look healthy. Three delays cover it:

- A node must be healthy for 10 s before it receives anything, doubling up to 10 minutes each time it fails again.
- A log is left alone for 10 s after any change of leader.
- The delay before the same log is transferred again doubles from 30 s to an hour.

In the model, a node that always sheds its leaders while reporting health draws 14 transfers over 3 logs in the first hour,
and at most 6 in the second. On real processes with one node's apply throttled for 32 s under 4,000 appends/s, the controller
made no transfer. About 20 s after the throttle ended, it returned the load with 113 transfers in one round, busiest logs
first, and then stopped. No append failed.

## Who changes configurations

Each leader could steer towards the voters in its own copy of the catalog. But a leader with an old copy would steer back to
the old voters. So leaders act only when the controller's round tells them the current version, and the controller drops a
retiring replica only after a leader reports the target as committed.

## Runs on real processes

One machine, 2,000 logs, 3,000 appends/s of 256 bytes, Zipf 0.8, data on tmpfs, one run each. They show behaviour, not speed.

| Scenario | Result |
|---|---|
| 9 nodes in 3 zones: rolling restart, one decommission, loss of a zone, then a node destroyed with `--repair-after 10s` | 240,000 of 240,000 acknowledged and verified. Longest wait 128 ms. Repaired 11 s after the loss. |
| 6 nodes grown to 12 | 225,000 of 225,000 acknowledged and verified. 487 to 513 replicas per node after 55 s, with the stalls above, and no movement in the next 10 s. |

## Idle cost

With a controller round every second, three idle nodes with 2,000 logs used 2.2 to 2.6% of a core each, about a third of it
for reading leader statuses. Rounds now come every 5 s while everything is in order: 1.5 to 1.7%, the highest on the
controller's node (one 10 s sample each, on a busy machine). A catalog change still starts a round at once.

## Balancing by load

With counts alone, the busiest of 60 nodes carried 2.2 times the mean under Zipf 0.8, and it limits the cluster. The
busiest log is 1.08 of a node's share, and a node keeps about 96 other replicas, so about 1.35 is the least possible.

| Option (`balancer_test.go`, 60 nodes, 2,000 logs) | Busiest node before, after | Result |
|---|---|---|
| A sum of squares of counts and loads, and no move that takes a count 8% from the mean | 2.48, 2.41 | The busy node spent its 8% on medium logs and was stuck: no quiet log had a reason to come in. |
| The same sum, with counts beyond 4% weighing 60 times more, and no hard limit | 2.48, 1.47 | Chosen. A busy log leaves, and the count then draws a quiet one in. 525 copies, counts 96 to 104. |

Three things keep it from oscillating. The load of a log is the lower of a 3 s and a 60 s average, and must call for
moves for 20 s. Moves begin at 10% from the mean and end at 5%. The delay before the same log moves again doubles.
In the model, a load that alternates between two orders every 2 minutes caused about 75 moves in the first 20 minutes
and none in the next 60. A wrong guess: with one threshold of 8%, balancing ended exactly where noise restarted it.

Leaders are assigned in up to 8 passes within a round, so load spreads over several nodes with one transfer per log.
In the model with 60 nodes, 5 s after the load began the nodes without a very busy log were between 0.90 and 0.97 of the
mean, against 0.87 and 1.02 before.

## 1,000 nodes

`BenchmarkRound`: 100,000 logs, one thread of a busy machine, one run each, mean and longest `PlanRound` of 60 rounds.

| Phase | Before (34c05b9) | After (dfcffc1, before its last tuning) |
|---|---|---|
| Idle | 736 ms, 4,589 ms | 65 ms, 95 ms |
| A Zipf load begins | 730 ms, 4,110 ms | 220 ms, 421 ms |
| 100 nodes join | 1,030 ms, 5,477 ms | 96 ms, 236 ms |
| 50 nodes are lost | Not finished within the run's timeout | 84 ms, 177 ms |

A choice had scanned every node, each node had a row of a square matrix, and every round used several maps. Now a choice
examines about 17 neighbours, a search covers at most 10,000 logs, and the rest of a round is cache misses on the reports.

Growth had moved replicas around the ring in steps, which is quadratic in the length of the new stretch. A log can now move
whole to a distant copyset. Doubling 501 nodes takes 146,504 copies, where 149,500 would make the counts exactly equal, and
30 to 60 takes 3,285 instead of 4,566. Rating such a move by its mean gain doubled the copies for one new node (190 against
101), so every replica of it must gain.

Existing peers stay usable whatever the ring does, and a new pair needs both nodes below 16 peers. A node with fewer than 8
may take a neighbour up to 20, or a node that joins between saturated ones would get nothing. After 60 single additions
the most was 18 with one zone and 20 with three. Losing 15 of 300 nodes took 6,488 copies for 4,500 lost replicas, with 12 peers.

## Growth that did not settle

One run at 40,000 appends/s, on 8 cores near saturation, had not settled after 175 s. With 14 cores on tmpfs and small
values, and with 18 cores on a disk, the same commit stopped moving after 31 s and about 40 s, so the rate was not the cause.
The model reproduces it with what a saturated machine reports: one slow fsync now and then on each node, and sometimes on
all. Every such report doubled a hold-down, and only stable nodes could be sources, so nothing moved to the new nodes
(`TestGrowthSettlesWhileNodesAreOftenSlow`). A failure now lasts 500 ms and is not shared by half of the nodes, and a source
only has to answer. The original run left no logs, so this is the likely cause and not a proven one.

## Pauses between rounds

`pausing-replica-replaced` failed when it was first run: after 60 s, replicas that paused about once a second were
still there. A small recovery takes milliseconds, and the controller counted only those that a round sampled. The
leader now counts them.

## On 300 small machines

With 100,000 logs, a round took 0.3 s idle and 0.7 s under load on one virtual core, and the pause after it made that one
round per 5 s. At 1,000 changes per round, a repair was limited by the rounds. A round now commits up to a tenth of the logs in
several deltas, skips the search for balance while it finishes repairs, searches every 20 s at that size, and keeps each
log's options beside it during the leader passes. In the model, losing 50 of 1,000 nodes then took 24,006 copies in a minute:
about 15,000 repairs, and the rest to relieve the neighbours.

`growth` at 40,000 appends/s of 128 bytes, on tmpfs and on 14 cores that other work saturated (p99 1.2 s), one run: the last move
was after 33 s, replica counts ended within 3.8%, replica load within 4.5% and leader load within 1.9%, and no deadline was missed.
