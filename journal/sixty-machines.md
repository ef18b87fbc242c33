# The rate on 60 machines, against its targets

[docs/performance.md](../docs/performance.md#60-machines) has the method. All runs here used the same machines within one hour, and the
machines' own ext4 disk. Earlier series used a loop device on it, which on six machines added up to 6 ms to the median.

| Measure | Target | Result at 28a9996 | |
|---|---|---|---|
| Highest rate, 10 publishers | 600,000/s, and 4 times 2779beb | 449,000/s; 3.6 times the 124,000/s that 2779beb narrowly failed | Missed |
| Highest rate, 300 publishers | 200,000/s, and 3 times | 134,000/s; 2.8 times the 48,000/s that 2779beb held | Missed |
| Both, against Kafka with and without flush | 2 times | At least 7.8 and 5.6 times its best step | Met |
| p99 at 40,000/s with tailing readers | 1.2 times the floor | 1.9 times on 61 nodes; 2.0 on 60 at 6b9cf27 | Missed |
| Rate per machine at 6, 18 and 60 | Within 25% | 11,100, 6,300 and 7,300/s | Missed |
| A kill and a freeze at 70% of the highest rate | No miss | No miss at 210,000/s, which is 47% | Not run at 70% |
| Time to restore redundancy | Twice that of 2779beb | 7.0 against 4.2 s on 24 machines; 2.8 against 2.9 s on 12, at 2c32cae | Met |

The plan was three alternating rounds. The balancer changed after two, so the final build has two holds per load, which did not
alternate with 2779beb. Its limit with 10 publishers is between 449,000 and 585,000/s.

Another cluster of 60 machines may have shared the hosts during 2779beb's runs, and was gone by the end of the last hold. The worst generator
lost 1.4 to 1.9 of its 8 cores to steal in 2779beb's holds, and 0.2 to 0.7 in the last two. **That favours the ratios above.** With 1.0 to 1.2 cores of such steal the final build held
300,000 and 90,000/s, the only rates tried then.

## Every hold, in order

Each lasted 60 s. No append missed, every record was read back, and the p99 of the send lag was at most 2 ms. weir's backlog, sampled four
times on every node, did not grow.

| Build | Publishers | Appends/s | Earlier load on the cluster | p50, p99 and maximum, ms |
|---|---|---|---|---|
| Kafka, no flush | 10 | 40,000 | 3 minutes | 23, **72**, 224 |
| | 10 | 32,000 | 4 minutes | 22, **65**, 386 |
| | 300 | 24,000 | 5 minutes | 14, 42, 117 |
| Kafka, flush | 10 | 8,570 | 2 minutes | 25, **52**, 143 |
| 6b9cf27 | 300 | 93,800 | 15 s | 12, **60**, 437 |
| | 10 | 362,000 | 15 s | 19, **72**, 825 |
| 2779beb | 300 | 48,000 | 15 s | 13, 50, 285 |
| | 10 | 124,000 | 15 s | 16, **52**, 310 |
| 6b9cf27 | 300 | 75,000 | 15 s | 9, **87**, 1,736 |
| | 10 | 290,000 | 15 s | 17, **90**, 901 |
| 2779beb | 300 | 48,000 | 15 s | 10, 38, 279 |
| 28a9996 | 10 | 300,000 | 1 minute | 16, 33, 206 |
| | 300 | 90,000 | 2 minutes | 9, 37, 175 |
| 28a9996, a new cluster | 10 | 449,000 | 1.5 minutes | 17, 32, 301 |
| | 300 | 134,000 | 3 minutes | 14, 48, 802 |

## What limits it

**Balancing failed all four holds of 6b9cf27.** From 27 to 30 s after the load began, the p99 of a second rose to between 200 and 550 ms. In the run
at 75,000/s the controller had started 189 moves in one round. Within 2 s, new peers refused each other as "not a peer", and many were suspected.
That build had the balancing of very busy logs, which 627bc29 removed for [another reason](placement-groups.md#the-busiest-node). Without it the
rise still comes at 30 s, to about 80 ms. A limit on the moves that the whole cluster starts in a second was not tried.

**One group is not a tenth of the cluster.** Six machines with 200 logs passed steps of 76,000/s, and of 28,700/s with 300 publishers. There the
busiest log has a tenth of the group's load, and on 60 machines over half of a mean group's. At 585,000/s the median machine had
0.68 of a core idle and the busiest 0.16. With 300 publishers the median one spent 0.57 of a core in weir and 0.33 in the tunnel, and lost 0.17 to steal.

**The generators were not the limit** of the earlier 72 ms at 40,000/s with 300 publishers, as was suspected. Those short runs included each publisher's
registration with each log. With that done before the load, one group had a p99 of 12 to 22 ms at a tenth of the rate, with a send lag of 1 ms.
A generator that runs 3,000 publishers can be the limit: it fell seconds behind at 8,000/s.

## The heap's growth

Six machines at 30,000/s with 10 publishers, in three alternating runs of 20 s. The figures are of the median node. Growth to five times the live
size bought nothing here. It remains the default, because twice was not measured with hundreds of publishers or near the highest rate.

| Heap over its live size | Cores | p99, ms | Resident memory, MiB |
|---|---|---|---|
| 5 | 0.67, 0.67, 0.66 | 34, 30, 27 | 508, 507, 507 |
| 2 (`GOGC=100`) | 0.66, 0.68, 0.64 | 33, 27, 28 | 240, 220, 263 |
