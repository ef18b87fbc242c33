# The measurements behind the published figures

These are the raw figures of [docs/performance.md](../docs/performance.md), from 2027-01-08. Each section ran on a new, otherwise idle
32-core AMD EPYC virtual machine on a shared host. No run was repeated or discarded. The two commits differ in the client's retries and in the unary forwarding pool.
`tls` is weir with `secure=true`, and `nats` has no fsync.

Each trial of a round was one call of `bench/peers`, and the ceilings came last:

```sh
peers --data-dir data --rounds 1 --results results.jsonl --timeout 60s --settle 1s FLAGS
```

| Trial | Flags |
|---|---|
| weir and `baseline` | `--logs 2000 --phases serial,latency,highest,peak,faults`. weir had `start=` 250000, 112000 and 125000, and `baseline` 112000, 75000 and 75000 with `peak-start=180000`. `hold-budget` was 0, except 110s for weir's first round. |
| `tls` | `--logs 2000 --phases highest`, with `start=` 85% of weir's held rate, rounded up, and `hold-budget=0` |
| Peers | `--logs 2000 --phases serial,latency,highest,peak --step 2s --duration 5s`. Dragonboat had `tick=200ms`, and NATS with fsync no latency phase. |
| 1 and 48 logs | `--rates 280000 --phases peak --step 2s --retention-bytes 1073741824`. weir had `peak-start=` 500000 and 560000. |
| Ceilings | `--phases limits,sustained --ceiling-duration 3s` |

To save time, later rounds began some peak searches nearer to the earlier result. That may have lowered Dragonboat's peak over 2,000 logs in
round 3: its first step, 355,000/s, overloaded it, where the other rounds rose from 280,000/s.

## Round 1

Round 1, commit 566d018. Short ceiling 532,462/s (672,270 with recycled segments, 891,891 if written once). Sustained ceiling 337,008/s (2,071 MB/s, 16.1 GB of files), worst 2 s 172,715/s. Latency floor 0.145 ms.

|2000 logs|weir|nats-fsync|tls|baseline|nats|dragonboat|
|-|-|-|-|-|-|-|
|Highest: appends/s|90000|4500|80000|63000|28000|35500|
|Highest: % of short disk ceiling|17|1|15|12|5|7|
|Highest: % of sustained disk ceiling|27|1|24|19|8|11|
|Highest: p99 ms|9.2|12.4|12.4|27.5|40.0|23.3|
|Highest: CPU µs/append|63|2042|75|164|640|555|
|Highest: RSS MiB|795|677|750|648|2578|5833|
|Peak: goodput/s|311570|7361||174063|321570|411727|
|Peak: CPU µs/append|34|2102||97|68|47|
|Peak: RSS MiB|790|1470||661|5922|9815|
|Latency: p50 ms|2.23|||2.26|9.12|13.11|
|Latency: p99 ms|5.6|||27.7|41.0|103.5|
|Latency: p99.9 ms|13.6|||50.5|77.5|165.8|
|Latency: CPU µs/append|116|||230|472|562|
|Serial: p50 ms|0.83|1.87||1.06|0.80|1.33|
|Serial: p50 / floor|5.7|12.9||7.3|5.5|9.2|
|Kill: longest wait ms|76|||173|||
|Freeze: longest wait ms|752|||863|||
|Highest CPU steal %|0|4|0|0|2|6|
|Million records read back|4.3|0.2|2.6|4.2|1.6|4.1|
|Million removed by retention|16.2|0|2.5|10.3|0|0|

|1 logs|weir|baseline|dragonboat|nats|
|-|-|-|-|-|
|Peak: goodput/s|407216|176156|363430|356191|
|Peak: CPU µs/append|12|20|11|15|

|48 logs|weir|baseline|dragonboat|nats|
|-|-|-|-|-|
|Peak: goodput/s|404248|247377|599542|986867|
|Peak: CPU µs/append|18|33|16|22|

- No miss in the latency and fault phases. Steal with 1 and 48 logs at most 1%.
- weir's failed holds: 250,000 after 14 s (p99 405 ms), 200,000 after 22 s (422), 140,000 after 30 s (116). Peak step of 355,000: goodput 122,059.
- baseline's failed holds: 112,000 after 30 s (62), 90,000 after 58 s (53). tls passed its only hold.
- baseline with 1 log had 195,272/s in the preliminary step of 280,000/s. The table here omits that step; the published figure counts it.

## Round 2

Round 2, commit 566d018. Short ceiling 538,081/s (643,114 with recycled segments, 893,089 if written once). Sustained ceiling 337,021/s (2,071 MB/s), worst 2 s 156,331/s. Latency floor 0.171 ms.

|2000 logs|weir|nats-fsync|tls|baseline|nats|dragonboat|
|-|-|-|-|-|-|-|
|Highest: appends/s|112000|5600|100000|75000|45000|35500|
|Highest: % of short disk ceiling|21|1|19|14|8|7|
|Highest: % of sustained disk ceiling|33|2|30|22|13|11|
|Highest: p99 ms|11.9|20.7|12.0|24.6|40.1|20.0|
|Highest: CPU µs/append|56|1738|62|143|417|578|
|Highest: RSS MiB|788|798|767|643|3862|7407|
|Peak: goodput/s|249934|9351||195258|199020|455458|
|Peak: CPU µs/append|36|1623||82|125|23|
|Peak: RSS MiB|768|1043||776|8776|9659|
|Latency: p50 ms|2.35|||2.04|3.08|13.59|
|Latency: p99 ms|5.9|||24.8|17.9|142.6|
|Latency: p99.9 ms|11.3|||38.7|32.6|213.5|
|Latency: CPU µs/append|116|||221|485|562|
|Serial: p50 ms|0.80|1.58||0.87|0.69|1.35|
|Serial: p50 / floor|4.7|9.2||5.1|4.0|7.9|
|Kill: longest wait ms|62|||120|||
|Freeze: longest wait ms|730|||816|||
|Highest CPU steal %|0|1|0|0|0|4|
|Million records read back|3.8|0.1|3.0|3.2|3.2|4.9|
|Million removed by retention|6.4|0|3.4|4.1|0|0|

|1 logs|weir|baseline|dragonboat|nats|
|-|-|-|-|-|
|Peak: goodput/s|442580|204228|373068|397661|
|Peak: CPU µs/append|10|18|11|14|

|48 logs|weir|baseline|dragonboat|nats|
|-|-|-|-|-|
|Peak: goodput/s|418788|261628|604301|939412|
|Peak: CPU µs/append|17|32|16|21|

- No miss in the latency and fault phases. Steal with 1 and 48 logs at most 3%.
- weir, tls and baseline each ran one hold, which passed, so their rates are lower bounds.
- weir's peak steps of 315,000 and 280,000 over 2,000 logs gave 205,286 and 177,402.
- baseline with 1 log had 234,388/s in the preliminary step.

## Round 3

Round 3, commit 918b560. Short ceiling 524,543/s (671,477 with recycled segments, 924,413 if written once). Sustained ceiling 288,061/s (1,770 MB/s), worst 2 s 21,845/s. Latency floor 0.191 ms.

|2000 logs|weir|dragonboat|tls|baseline|
|-|-|-|-|-|
|Highest: appends/s|125000|25000|112000|75000|
|Highest: % of short disk ceiling|24|5|21|14|
|Highest: % of sustained disk ceiling|43|9|39|26|
|Highest: p99 ms|31.6|41.1|15.6|33.5|
|Highest: CPU µs/append|54|1043|62|143|
|Highest: RSS MiB|783|5750|758|588|
|Peak: goodput/s|278977|274769||179552|
|Peak: CPU µs/append|39|80||82|
|Peak: RSS MiB|797|8069||823|
|Latency: p50 ms|3.40|16.87||2.13|
|Latency: p99 ms|14.0|116.7||27.0|
|Latency: p99.9 ms|23.6|167.6||46.7|
|Latency: CPU µs/append|127|579||222|
|Serial: p50 ms|0.89|1.53||0.93|
|Serial: p50 / floor|4.7|8.0||4.8|
|Kill: longest wait ms|88|||129|
|Freeze: longest wait ms|752|||843|
|Highest CPU steal %|7|1|1|0|
|Million records read back|3.8|2.1|3.1|3.0|
|Million removed by retention|6.4|0|3.9|3.6|

|1 logs|weir|dragonboat|nats|
|-|-|-|-|
|Peak: goodput/s|368900|359581|389228|
|Peak: CPU µs/append|13|11|15|

|48 logs|weir|nats|
|-|-|-|
|Peak: goodput/s|448170|988036|
|Peak: CPU µs/append|16|20|

- No miss in the latency and fault phases. Steal was 2% in weir's latency phase, 7% in its hold, and at most 3% with 1 and 48 logs.
- weir, tls and baseline each ran one hold, which passed. weir's peak step over 2,000 logs missed 57,003 appends, and 315,000/s gave 157,678.
- This series omits NATS over 2,000 logs, baseline on 1 and 48 logs, and Dragonboat on 48.

## Fault scenarios

Full-size scenarios, commit 566d018, one run each in this order, 15 s apart, all nodes on the disk. No promise was broken; the history check and `weir verify` passed in all; no election. Latency is p50/p99/p99.9 in ms.

| Scenario | Missed | Latency | Other figures | RSS, WAL MiB | Steal |
|-|-|-|-|-|-|
| s3 | 0 of 5,326,596 | MISS 8.0/56.3/116; led logs p99 57.4; MISS reads p99 30.7; before the fault p99 111.5 | 1.28 GB behind; recovers in 7.9 s; 1,711 pauses, 39 at once; backlog 61.6 MiB | 796, 2,258 | 9.85% |
| slow-readers | 0 of 3,400,193 | 2.7/8.3/25.8; without readers 2.7/8.0/13.7 | 604 readers; memory unchanged | 794, 626 | 0.88% |
| s3-small-limits | 0 of 5,100,263 | MISS 2.9/11.5/28.3; led logs p99 11.5; reads p99 6.2; before the fault p99 8.5 | 1,998 paused at once; recovers in 2.4 s | 799, 1,778 | 1.25% |
| one-log-slow | 116,909 of 196,101 on that log, all busy; 0 elsewhere | others 2.8/8.1/27.0 | backlog 64.0 MiB | 792, 1,138 | 1.06% |
| everyone-slow | 2,598,039 of 7,200,404, all busy; 0 on quiet logs | saturated p99 898; quiet logs p99 16.0; after the drain 2.6/9.6/29.6 | goodput 19,769/s = 99% of the cap; drains in 5.2 s; no transfer | 788, 2,130 | 0.07% |
| s1-many-logs | 0 of 12,248,569 | MISS 2.5/10.6/21.8; led logs p99 10.6; before the fault p99 5.8 | longest wait 55 ms; recovers in 1.1 s | 799, 658 | 0.01% |

## Workloads, roofline, snapshots and overload

Single runs, commit 918b560, on one machine in this order. No promise was broken, and every history check and `weir verify` passed. Steal was below 0.1% in the scenarios and 0% in the trials. Short ceiling 508,980/s, floor 0.144 ms.

- `steady-3`: 0 missed of 2,399,992; p50 2.1, p99 5.5, p99.9 10.7 ms; reads p99 3.9; 791 MiB; creation 0.32 s; idle 1.7% of a core.

| Workload | Missed | p50, ms | p99, ms | Server CPU, µs | Client CPU, µs | Memory, MiB | Steal, % |
|---|---|---|---|---|---|---|---|
| `plain` | 0 | 1.9 | 3.8 | 94 | 36 | 750 | 0 |
| `100B` | 0 | 1.7 | 3.3 | 91 | 35 | 514 | 0 |
| `256KiB`, 500/s | 0 | 1.9 | 5.5 | 3,782 | 683 | 793 | 0 |
| `5-replicas` | 0 | 3.9 | 13.9 | 205 | 46 | 700 | 0.5 |
| `connections`, 5,000 | 0 | 3.8 | 16.5 | 203 | 153 | 786 | 4.5 |
| `uniform` | 0 | 3.0 | 7.2 | 110 | 41 | 689 | 0 |
| `zipf-1.2` | 0 | 2.6 | 5.5 | 103 | 41 | 719 | 0 |
| `readers` | 0 | 3.1 | 7.4 | 162 | 64 | 723 | 0.8 |
| `readers`, until read | 0 | 3.2 | 12.7 | | | | |
| `grpc` | **125,919 of 600,000** | 83.6 | 710 | 218 | 158 | 786 | 36.5 |
| `http` | 0 | 15.8 | 115 | 339 | 183 | 764 | 12.9 |
| `2-cores` | 0 | 2.3 | 6.5 | 94 | 44 | 690 | 0 |

- `-rate 56000 -duration 20s`, none missed: `sigkill` longest wait 71 ms (57 in the outage), caught up in 3.7 s; `sigstop` 761 ms, 5.1 s; `s1-many-logs` 79 ms, p99 30.8 ms (MISS of 10), recovers in 1.1 s.
- `snapshot-rate -duration 40s`: one disk MISS 1,439 of 3,483 MB/s = 41% (65% of a copy); sources on tmpfs MISS 1,690 of 2,700 = 63%. Under the main load 817 and 1,007 MB/s.

| Per append | At 40,000/s | At 250,000/s | Limit | Basis of the limit |
|---|---|---|---|---|
| Disk bytes written | 8,876 | 6,806 | 6,144 | A WAL and a segment on 3 nodes |
| Disk bytes read | 9 | 6 | 0 | No reader |
| Disk write requests | 0.392 | 0.0725 | 0.00146 | Writes of 4 MiB |
| Disk flushes (fsyncs) | 0.136 | 0.00186 | 0.00146 | One per write; the disk does 9,039 a second in series |
| Network bytes | 3,443 | 3,337 | 3,072 | Client to leader, leader to 2 followers |
| Packets | 0.846 | 0.143 | 0.0469 | Packets of 64 KiB |
| System calls | 3.16 | 0.478 | 0.0811 | 5 socket calls per 64 KiB, and the writes and fsyncs |
| Context switches | 1.26 | 0.231 | 0.0469 | One per packet |
| CPU in memory copies, µs | 2.69 | 3.05 | 0.121 | 5 socket copies at 42 GB/s |
| CPU, µs | 96.4 | 34 | 1.18 | The measured CPU time of those transfers and writes |

- Longest wait after SIGKILL and SIGSTOP: NATS without fsync at 17,750/s, 10,182 and 8,430 ms (64,128 and 35,143 missed); Dragonboat with a tick of 50 ms at 14,000/s, 894 and 932 ms (5,154 and 3,284 missed). NATS with fsync was not run.
- Peak of NATS with fsync: 106,883/s on 1 log, 178,786/s on 48.
- `overload`, offered and goodput: for 6 s, 180,000: all, and 270,000: 140,790; for 15 s, 179,776: 133,916; 152,809: all (p99 10.8 ms); 539,328: 83,841 (MISS: 47% of the peak, 55% of the sustained peak; the rest busy, no timeout, none late, p99 451 ms); 152,822 again: 152,859 after the first third (14,401 busy before). 799 MiB.

## The cells that round 3 omitted

On a fourth machine, with 918b560 and at most 1% steal. `baseline` with TLS did not start under this command, so it has no figure.

| | weir | `baseline` | Dragonboat | NATS, no fsync | NATS, fsync |
|---|---|---|---|---|---|
| Peak, 1 log | 462,794 | 214,656 | | | |
| Peak, 48 logs | 461,490 | 253,995 | 544,971 | | |
| Peak, 2,000 logs | | | | 164,395 | 7,829 |
| Highest rate | | | | 28,000 | 4,000 |
| p99 at 40,000/s; CPU | | | | 57.3 ms; 538 µs | |
| One at a time, p50 | | | | 0.78 ms | 1.64 ms |

On 48 logs, weir's next two steps, 500,000 and 450,000/s, gave only 215,000 and 122,000/s. The device was not sampled.

The `overload` run above contradicts `disk-share.md`'s verdict that the collapse is mostly the disk: 153,000/s held before and after the
84,000/s. An untested guess is that the WAL grows under overload, and that its new blocks take the disk's share from the segments.
