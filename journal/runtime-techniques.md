# What each runtime technique gains by itself

Several low-level techniques had been measured only together with other changes. Each got a switch in a private build of 2e12057.
Three nodes and the generator ran on one 8-core virtual machine, with 2,000 logs. Two such machines were used.

The first method ran the variants one after another at 40,000 appends/s, in random order, six times each. The machines' speed drifted by
a factor of 2, which hid everything but the two large effects. The second method switched a technique off on one node of the three, or in
one of two generators, under an even load of 50,000/s. It compared that process with the others in the same seconds, and rotated the
node. With nothing switched off, the two machines' means of that ratio were 0.91 and 1.04 under load, and 1.00 and 0.98 at 200 appends/s.

| Switched off | Effect, on each machine | Decision |
|---|---|---|
| Huge pages | Median p99 from 14 to 39 ms, and from 31 to 95 ms | Kept |
| Faulting them in ahead | p99 of that node's logs in the first 6 s: 1.1 to 2.5 times, in six of six runs | Kept |
| The assembly in `touchPage`, for `madvise` | The same p99: median 1.06 times, from 0.76 to 1.70 in 18 runs | Kept. This alone is no proof, but it agrees with the `mmap` stalls in append-latency.md |
| Raw system calls on sockets | CPU time 1.15 and 1.09 times at 200/s; 1.04 and 1.11 under load | Kept |
| Inline iterations | CPU time 1.06 and 1.04 times at 200/s; within the noise under load | Kept |
| Adaptive `GOMAXPROCS` | CPU time 1.06 and 1.07 times under load, near the noise | Kept; append-latency.md measured 8 to 13% by itself |
| Prefetching in the shard | CPU time 0.99 and 1.16 times under load, which decides nothing | Kept; append-cpu.md measured it at 200,000/s |
| Prefetching in the client | The client's CPU time 1.02 and 1.03 times, against 1.01 with no change | Kept; it is meant for ten times this rate |
| Prefetching in the WAL writer, in apply and in the message encoder | CPU time 0.97 and 0.94 times under load | The first two are removed. The encoder's serves one very busy log (wide-workloads.md), which this load lacks |
