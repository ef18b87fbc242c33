# What the fixes of v0.3.0 cost

Three nodes and the load generator on one machine of 32 cores, 2,000 logs, 40,000 appends/s of 1 KiB for 30 s:

```sh
weir dev &
weir bench --logs 2000 --rate 40000 --duration 30s --verify
```

The two commits ran in turn, three times each. Every run acknowledged all 1,200,000 appends, and read all of them back.

| Commit | p50, ms | p99, ms | p99.9, ms | CPU time of the nodes, s |
|---|---|---|---|---|
| 73651c4 (v0.2.0) | 2.15, 1.97, 2.13 | 5.1, 4.8, 4.9 | 11.7, 9.1, 8.9 | 134, 118, 124 |
| 63eb711 | 2.48, 2.30, 2.69 | 6.2, 5.9, 6.5 | 11.4, 11.5, 11.1 | 135, 130, 138 |

By the medians, p50 rose by 17%, p99 by 28% and the CPU time by 8%. The CPU time includes the creation of the logs and the reading.
The cost was neither attributed to single fixes nor tuned. The exact charging of each call (journal-21) took about 5% of a closed loop's rate.

Three later series, by the same method and also without a miss, showed no difference beyond the spread of the runs:

| Commit | p50, ms | p99, ms | p99.9, ms | CPU time of the machine, s |
|---|---|---|---|---|
| 73651c4 (v0.2.0) | 2.47, 2.32, 2.24 | 6.6, 5.7, 5.3 | 19.9, 11.0, 8.9 | 227, 210, 204 |
| 960f7cf | 2.36, 2.45, 2.14 | 5.6, 5.6, 5.2 | 9.3, 9.4, 10.1 | 213, 219, 202 |
| 73651c4 (v0.2.0) | 2.41, 2.25, 2.24 | 5.6, 5.1, 5.7 | 8.4, 8.5, 14.0 | 225, 210, 204 |
| e655ef5 | 2.57, 2.38, 2.21 | 6.2, 5.5, 5.6 | 12.3, 11.1, 13.0 | 222, 218, 207 |
| 73651c4 (v0.2.0) | 2.32, 2.21, 2.19 | 6.5, 5.3, 5.4 | 22.5, 11.5, 10.1 | 218, 207, 203 |
| f752d70 | 2.23, 2.28, 2.31 | 5.5, 5.3, 5.9 | 12.8, 8.2, 10.8 | 207, 211, 212 |
