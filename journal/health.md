# One health classifier

## The problem

At 2779beb, 400 ms added to one leader's network made 57,000 appends miss in 30 s. The node kept its leaders and the
status was `healthy`. Each component had absolute thresholds of its own, on fsync, apply and packet loss, and nothing
measured the time to replicate. A frozen leader cost 820 to 1,200 ms.

## The design

- A heartbeat on the replication connection carries timestamps. It waits behind entries, so one number reflects delay,
  bandwidth and CPU time. v0.1.0 ignores the payload. The commit delay itself was not used: a node that has handed over
  has none, and could never be judged again.
- A node compares itself with its median peer and publishes the verdict. A slow node sees all its links slow, and each
  peer sees one.
- Failure is separate from suspicion. Suspicion stops replication and deposes leaders, so it stays at 600 ms. Failure only
  permits a pre-vote, which a quorum must grant, so it can begin at 200 ms.
- Packet loss remains a criterion, against the plan to use results only; see below.

It deletes `controller/speed.go`, `flow/health.go`, the suspicion of hung disks, the snapshot source's thresholds and
three timers of each leader. It is still about 220 lines longer than what it replaces, with the probe, the takeover and the rule
for bursts. An idle node of six used 22 ms of CPU time per second, and 15 before (one run, on a busy machine).

## What each change gained

Virtual time, five nodes, unless stated otherwise.

| Change | Without | With |
|---|---|---|
| Leader notices and relaying in the client, on top of failure at 200 ms: longest wait after a freeze | 507 ms | 225 ms |
| The control lane's echo counts toward silence: longest wait when the leader receives nothing | 447 ms | 369 ms |
| A repeated pre-vote ignores the log while a failed leader's entries arrive (package test) | No election | Elected |
| Retransmissions as a criterion: p99 at 5% and 20% loss, measured together with the first row | 5.3 and 297 ms | 0.9 ms |
| Balancing ignores a burst: changes in a model of 300 logs | 33 | 0 |

Three estimates of loss were tried, by runs of the 5% test that missed the p99 target. Limiting each peer to the lower
quartile's share (2c5374a) missed 7 of 20, because a quiet peer often has no loss. Omitting the worst peer missed 1 of 30.
Counting the worst as the second worst missed 0 of 75.

## Real machines

15 two-core virtual machines with a tunnelled network, 500 logs, Zipf 0.8, TLS, at 2c5374a. One run each, all read back, with no
miss. The p99 is the median of the seconds' values, for the victim's logs on one of two generators. The longest wait covers both.

| Fault | Appends/s | Longest wait, ms | p99 before, and from 2 s after | Named after, s |
|---|---|---|---|---|
| 20 ms | 10,000; 37,500 | 75; 95 | 12, 16; 18, **28.5** | 1.3; 1.4 |
| 200 ms | 37,500 | 419 | 19, **30** | 2.0 |
| 400 ms | 10,000 | 260 | 11, **17.5** | 2.1 |
| 550 ms | 37,500 | 378 | 16, **29.5** | 2.6 |
| Half of the bandwidth | 10,000; 37,500 | 772; 776 | 14, 14.5; 18, **29.5** | 1.4; 1.5 |
| A tenth | 37,500 | 1,284 | 23, 18.5 | 1.9 |
| 5% of a core | 10,000; 37,500 | 425; 538 | 16, 19; 15, **32** | 1.5; 2.7 |
| 200 ms fsyncs | 10,000 | 45 | 13, **20** | 1.2 |
| Slow apply | 37,500 | 62 | 24, 22.5 | 3.5 |
| 400 ms every other second | 37,500 | 403 | 20, 25.5 | 2.4 |
| Frozen | 10,000; 37,500 | 312; 316 | 13, 19; 23, 21 | 1.3; 1.4 |

Bold values exceed the target of 1.5 times. The logs had moved by then. The likely cause, which was not tested, is that a
commit then needs both remaining replicas, which also lead more.

At 6b059de, with an even load of 10,000/s, 5% and 20% loss made the node degraded in 1.1 s, with no miss. At 20% the longest
wait was 527 ms and the p99 went from 19 to about 35 ms. A power loss cost 329 ms.

At ab58c32, 370 s without a fault had no miss and no degraded node. Balancing made 173 transfers in the first 85 s of the
load, which followed earlier faults. It made none in the 190 s that were counted after that, with a burst of 10,000/s on one log.

## Wrong guesses

- The latest round trip was too noisy. On 60 machines with up to 50% steal, one node became degraded every 20 s at 20 to
  29 ms. A round trip now counts a quarter until it has lasted four probes, and duplicate retransmissions are not loss.
- A freeze cost 569 ms there. Split votes were the suspect, so one of two replicas with crossing pre-votes now yields. On 15
  machines no gain showed: 347 and 376 ms.
- The upper median of the peers, as the reference, kept a leader with 1 s fsyncs although one follower was fast.
- `hung-disk-replaced` had 92 and 39 busy appends in two runs on a loaded machine. A leader whose backlog filled behind a
  hung fsync could wait for the node's verdict, and now hands over sooner. That this was the cause is not proven.

## Open

A node that is permanently over 10 ms further from its peers than they are from each other stays degraded.

## 60 machines

docs/performance.md has the matrix on 4a83457. Nothing missed, but in 10 of the 20 slow cases the p99 of the victim's logs was
not within 1.5 times its former value from 2 s after the onset. The worst are a starved CPU and a limited bandwidth. That is not diagnosed.
5% loss lasted only for the last 4 s of a run, and was not visible.

A first matrix, on adf0dd9, missed 2,500 appends with slow fsyncs at 40,000/s, and 38,000 to 83,000 in three cases at 150,000/s, after which the
busiest log stayed unavailable. Its script was wrong: the load began up to 5 s late, so the bandwidth limits were shares of an idle
node's traffic. The call that clears such a limit probably never got through, which would leave two of that log's three replicas
faulty in every later case. The node in question was never again seen as that log's leader, but its log file was not kept, so this is
an inference. The second matrix ran on other machines and a later commit, started each load on time, and would have restarted a node
whose fault it could not clear.

In the first matrix, the nodes outside the victims' group made about 1,400 transfers in three minutes. That includes the first
balancing and the load's restarts. The count was not taken again after ab58c32.

## All leaders on one node of three

This was seen after a kill and a restart (kafka-listener.md), and had two causes.

- With one node dead, a survivor has one link, and compared its round trip with the peer's report of the same link. That report
  waits in the slow node's queue. In virtual time, with one survivor's egress limited to 20 KB/s, it was the intact survivor that became
  degraded, after 1.1 s. A node with one link no longer judges its round trip.
- The restarted node led nothing because of the controller's hold-down, which works as designed: 20 s after a first fault, 40 s after
  a second and 80 s after a third. That series had a fault every 36 s.
