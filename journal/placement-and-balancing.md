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
