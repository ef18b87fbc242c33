# Regions: timeouts that follow the distance

## Problem

With 150 ms between nodes, the two survivors of a failure split their votes for up to 30 s. A replica that granted a pre-vote waited 50 to 100 ms for the
request for its vote, which takes a round trip, and then campaigned itself. A zone over 100 ms further than the others was also degraded for good, and by reading,
a node without a replica could not find a leader over 200 ms away.

## Options

| Option | |
|---|---|
| Add the distance to the queue delay, which already spreads the elections of an overloaded node | Not built. It delays every first pre-vote by one to three round trips, and still leaves the order of rivals to chance |
| Extend each timeout by the round trips that it covers | Chosen. The first voter in the log's order campaigns at once, and the next one later than that pre-vote arrives |
| A setting for the timeouts | No default suits both a rack and three continents |

There are two measurements, because they have different users.

- **Peers:** the lowest round trip of the heartbeats since the process started. Raft, hand-overs and suspicions use it. A minimum ignores queues, which have their own term.
- **Calls:** the kernel's time for the handshake of each gRPC connection, and of those the highest over all nodes. A forwarding node may share no log with the leader, so it has no heartbeats.

Health takes any distance between two zones as normal, and still at most 100 ms within one. A zone's distance is that of its nearest node, so one that has been slow since its start differs from its
neighbours. A zone of one node has no such check. Without zones nothing changes, since a slow node and a distant one then look alike.

`leader_zone` is a rule of the controller alone. A preference in elections was not built: it would delay a failover when the zone is lost, which is the case that matters.

## Results

Virtual time, 30 logs, a zone loses power. The figure is the longest append in 20 runs of each of three shapes: three nodes, five with five replicas, and nine.

| Round trip | Before, one run of each with a timeout of 2 s | After |
|---|---|---|
| 30 ms | 446 ms | 708 ms |
| 70 ms | 732 ms | 1,381 ms |
| 150 ms | 15 of 3,600 missed | 2,099 ms |
| 300 ms | 282 of 1,200 missed, and two runs failed before their result | 3,631 ms |

On real processes with 301 logs, all had a leader 0.8 s after a kill at 150 ms and 1.3 s after it at 300 ms, with one election for each affected log.

## Wrong guesses

- The first election of a new log kept its fixed timeout. The catalog reaches distant nodes at different times, so three logs of ten started in another zone than their preferred one.
- A keyed append with a timeout of 5 s can still get `busy` after a slow failover. A new leader does not know the windows before its term, and refuses a keyed append that was sent over a
  second ago. That is safe, and the application's repeat succeeds.

## Left

The health criterion compares a node's delay beyond its distance with its peers' whole round trip. At 150 ms, a node had therefore to be 300 ms slower to be degraded.
A peer in the same zone has the same distances, so its report less the local distance is now the reference, but at least a quarter of that distance. 100 ms more at 70 ms then moves the
leaders. A node that is alone in its zone still has the old reference, because no report carries a distance.

## Independent test

Six real processes in three zones, with TLS, on one core with under 0.1% of steal. 30 logs of five replicas took 300 appends/s from the leader zone. One run each, and no append missed.

| Round trip | Healthy p50; p99 | Target | Longest append when the leader zone froze |
|---|---|---|---|
| 70 ms | 71 ms; 78 ms | 101 ms | 0.96 s |
| 150 ms | 151 ms; 166 ms | 205 ms | 1.75 s |

A node with fsyncs of 200 ms, or 400 ms more on its network, lost its leaders. One with 100 ms more kept them at both distances, and the p99 rose to 283 and 369 ms (distant-slow-node).

After four faults in the leader zone, two or three leaders were still elsewhere 60 s after its return. The return shared the backoff of balancing, which doubles with each transfer up to an hour.
It now has its own, which is reset once the leader has stayed. All were then back after 47 s, within the nodes' own delays after repeated failures.
