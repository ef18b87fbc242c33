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

It later missed 2 of 240. That leader sends a few hundred packets a second, so the time of the verdict is a matter of chance: it varied by
0.9 s in 160 runs. Counting the worst peer up to four times the second worst narrowed that to 0.7 s, but lets one lossy peer and one stray
retransmission blame a healthy node, and was not kept. With records of 8 KiB it varies by 0.2 s. The test used those for a while (8686190), but a review
judged that weaker, so it has its workload back and fails about 1% of its runs.
At 20%, 2 of about 250 runs missed, apparently because a transfer timed out and was repeated a second later. The followers of a node that reports
itself degraded and lossy now elect a successor without waiting for it, and 0 of 510 runs miss.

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

## A distant zone

At first, a node that was permanently over 10 ms further from its peers than they were from each other stayed degraded, so a cluster with
one distant zone was never healthy. The lowest round trip of a link since the process started, up to 100 ms, is now subtracted. The price
is that a node which restarts during a fault of less than that takes it for distance, and gets its leaders back.

## 60 machines

docs/performance.md has the matrix on 4a83457. Nothing missed, but in 10 of the 20 slow cases the p99 of the victim's logs was
not within 1.5 times its former value from 2 s after the onset. The worst are a starved CPU and a limited bandwidth. Half of those were an error of measurement; see below.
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

## The p99 after a fault

The p99 of each second showed what the merged figure hid: the logs had recovered within 2 s. `weir bench merge --from` kept every second
that overlapped the period, and a run begins about 1 ms late, so "from 2 s after the onset" was really from 1 s. With that fixed (4aad0ab),
the same files of 4a83457 exceed 1.5 times in 5 of 20 cases, not 10. With 5% of a core, 456 and 886 ms become 50 and 48.

In what remains, the median rises too and stays up. The log has lost the choice between two followers, and its new leader has its own logs
until the balancer moves them, 2 to 6 s after the onset. Freezing only a follower, with no change of leader, gave 1.05 to 1.28 times in four runs on six machines.

A leader with 5% of a core was still replaced only just within the 2 s, because its transfer takes several round trips of 100 ms. Its followers
now elect a successor as soon as it reports itself degraded. It had blamed its disk, since a paused process measures long fsyncs, so the round trip
is now the first criterion. On six machines the successor won after 0.6, 0.8 and 1.3 s, and after 1.3 s in the one run before. In two of the three
the older rule fired first, so the gain is only a bound on the worst case.

## A limited ingress that nobody noticed

Six two-core machines, 200 logs, Zipf 1.3, one publisher at 20,000 to 25,000/s. With half of its bandwidth, the busiest leader missed 30,514 appends in
8 s, and was never degraded. Connections share that limit fairly, as under `fq_codel`, so only the busiest have a queue. Those were the publisher's
and one peer's. The throttled ingress kept the egress below its limit, and the median round trip stayed near 6 ms. The balancer saw the node's
load fall, and gave it more leaders. With six publishers on 60 machines this had not shown.

| Criterion | Missed appends in each run |
|---|---|
| Median round trip only | 30,514 |
| The second slowest path, with all clients as one path (b4623dc) | 22,366; 1,632; 21,016; 2,134 |
| **The mean time that appends take to arrive** (dd369c1) | 0 in four runs, and in one each at 30% and 70%. Longest wait 0.4 to 0.9 s |

The second rested on the thought that one slow path does not tell which end is slow. But often only the publisher's path has a queue. The third
risks blaming the node for a publisher's own link. So a stream's delay counts only for as long as that stream was timely before, up to 2 s. A distant
publisher or a bulk upload never counts. A steady publisher whose own link fails, and that writes to few nodes, can still cost those their leaders once.

A queue on the way *to* the publisher counted too. A send time rests on a reading of the node's clock, which is replaced after 10 s even by one that
has waited behind a download. The next append then looked 16 s old, and that one sample outlasted the classifier's onset. The leader moved and
later returned, and each move discarded the reader's responses: `TestReaderKeepsItsPathIfAllAreEquallySlow` failed 6 of 80 runs at a46e4163. At ffa0747 it
failed 0 of 110, although 30 traced runs had 18 such samples; why they did less harm there was not examined.

| Option | Result |
|---|---|
| Keep the least delayed reading for longer | Not built. If the node's clock has stood still, late requests would look new for that long. |
| Subtract the step from later delays | Not built. The stream would keep its credit, and the next step may be invisible. |
| **A delay that begins with a send time before the previous one is no evidence** | 0 of 200 runs fail |

A step that is shorter than the time between two appends stays invisible, so a publisher with about one append a second can still cause one verdict.

## Equal starvation

`one-log-slow` had elections when all nodes shared two overloaded cores. Beside 4 to 16 busy loops, a node's monitor ran on time for seconds, and then the
whole process stopped for 200 to 1,150 ms. The two pauses that were traced coincided with the mark phase of a garbage collection. Huge pages, faulting them
in, raw system calls and `GOMAXPROCS` of 1 or 2 made no difference. A timeout that adapts to past delays would not help, because none precedes the pause.

The kernel's scheduler statistics do. Threads waited 6 to 15 times as long as they ran beside two or more busy loops, and 1.4 to 2.5 times under a node's
own load. Two nodes above 4 now allow each other a pause of 1 s. Beside 16 loops, 0 of 8 runs had an election, against 3 of 8 that alternated with them.
The cost is a failover of about 1 s in a cluster that is starved throughout.

## The 1,400 transfers

In the controller's model, a new cluster of 60 nodes makes about 700 transfers in its first 2.5 minutes at 40,000/s, and then none. The rest
probably came from the pauses between the runs: the loads decayed within seconds, leaders were balanced by count, and then by load again. A pause of 30 s
made 86 changes in a model of 400 logs. A leader's load now falls with a time constant of a minute, and the same pause makes none.

## Rules that the classifier does not replace

Each was switched off by itself.

| Rule | Without it |
|---|---|
| A leader whose WAL backlog fills hands over at once | `busy` before the 0.8 s of a verdict |
| A leader whose one log applies slowly hands over | `busy`; the node as a whole is healthy |
| The controller ignores a short or a common slowness | Growth does not settle on a shared disk |
| Balancing leaves a log alone for 10 s after a change of leader | No test fails, but an operator's transfer could be undone at once. Kept |

## Two lossy replicas of five

With 20% loss on the leader and on one follower, about 1% of the runs in virtual time missed appends. Traces showed two causes. The two lossy nodes
won the elections in turn. And a voter with a shorter log campaigned again and again: it had used up its four yields before the others agreed that
the leader had failed, and each of its candidacies kept a third voter from answering the one that could win.

| Rule | Runs with a miss |
|---|---|
| Neither | 4 of 480 |
| A failed node gets no pre-vote while a responsive quorum exists | At least 6 of 253, with up to 368 misses: the lossy node's victory had been what ended the livelock |
| A voter keeps yielding to a responsive rival with a longer log | 2 of 515 |
| **Both** | 0 of 512; the longest wait was 1.55 s |

## 60 machines at 6b9cf27

docs/performance.md has the matrix. It is worse than that of 4a83457 with its window corrected: the p99 exceeded 1.5 times in 12 of 24 slow cases
(9 of them at 40,000/s), three of six silent failures took over 400 ms, and one run missed. The two commits were not run alternately. The generators
had 1 to 21% steal. For loss and power loss, the busiest log was transferred to the victim about 9 s before the onset.

The order of the runs was a mistake. The controls at 150,000/s ran just before the faults at 40,000/s, and started a rebalancing that never
finished: 57 to 204 transfers in each run, and a fourth replica of the busiest log in many. The limit of half the bandwidth was probably half of a
traffic that included that copy. At 150,000/s the initial balancing had not finished either. Production has such periods too, so the misses count.

None of these is fixed, and no cause is proven:

- 5% of a core at 40,000/s: 1,930 timeouts, all on the victim's logs, the first after a "not the leader". The node degraded itself only after 4 s.
- Fsyncs of 200 ms everywhere: no node was degraded, but transfers still began, some ended in elections, and the first error was "the log is changing its
  leader". A transfer needs about four fsyncs and times out after 500 ms. A leader whose replica is being moved starts one whatever the fsync delay.
- 20 ms everywhere, on the settled cluster: no node was degraded, but 89 transfers began. The controller also treats a node whose admission is overloaded as
  unhealthy, which is the first suspect.
- Removing the zones' delay one pair at a time made one zone distant for a second, and degraded up to six of its nodes.
- Two machines with about 14% steal were degraded ten times without an injected fault. None of that fell in the 10 healthy minutes.
- 20 s after a power loss that left one machine down, the two remaining nodes of the busiest log were degraded, one at least for late appends, and 16 missed.
- A node logs "peer suspected" for each former peer after a move, which hides real suspicions.

The code that judges nodes and moves leaders had 1,308 lines without comments at 2779beb, and 1,671 at dd369c1.

## A leader that sends but no longer receives

`TestSilentLeaderCostsAtMost400Milliseconds/no_ingress` failed in 1 or 2 runs of 150, at up to 410 ms. The leader's last new echo leaves up to 100 ms after the fault,
a step sees it up to 50 ms later, and the step that finds 200 ms of silence comes up to 50 ms late. That is 400 ms before the election.

| Option | Result |
|---|---|
| Date an echo by the probe that it answers | Not built: a healthy peer's silence would reach 250 ms |
| Run a step exactly at every peer's limit | Not built: a paused process would count as failed 25 ms earlier on average, on machines that already pause |
| The same, only for a peer whose bytes still arrive | Chosen. 300 runs: median 301 ms, at most 372 ms |
