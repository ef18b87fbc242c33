# Measuring weir beside its peers and the hardware

A figure means little without the peers and the hardware limit on the same machine. `bench/peers` and `bench/roofline` measure them; [bench/README.md](../bench/README.md) defines each figure.

All runs are from 2027-01-08, on otherwise idle 32-core AMD EPYC virtual machines whose hosts are shared. Three nodes and the generator shared one ext4 disk. Records had 1 KiB and 3 replicas, and the load was Zipf 0.8.

## Tuning the peers

**The first comparison underrated the peers by a factor of 2 to 4 in peak goodput.** It offered few rates, only 2,000 logs, and one request for each append, while weir's client batches. The runs below are single runs at 0e1a6c3, with steps of 2 s:

```sh
peers --rounds 1 --phases= --step 2s --logs N --rates ... --systems NAME:OPTIONS
```

Every trial passed verification. Steal was at most 7%. ">=" means that the system kept up with the highest rate offered. A peer's store is not synced in so short a trial, so none of these rates is shown to be sustainable.

### Highest goodput

| System and client | 1 log | 48 logs | 2,000 logs |
|---|---|---|---|
| Dragonboat, one proposal per append | 128,000 | >= 446,000 | 173,000 |
| Dragonboat, batches | 299,000 (linger 2 ms) | 465,000 (5 ms) | >= 193,000 (15 ms); 321,000 (50 ms) |
| NATS, one message per append | 98,000 | 408,000 | 169,000 |
| NATS, fast-ingest batches, linger 2 ms | 100,000 | >= 298,000 | not run |
| NATS, one message per batch | 398,000 (2 ms) | 494,000 (2 ms) | >= 301,000 (100 ms) |
| NATS with fsync, one message per append | 25,000 | 98,000 | 4,800 |
| NATS with fsync, one message per batch | 100,000 (2 ms) | 167,000 (15 ms) | 15,000 (200 ms) |

Past these rates goodput collapses, most sharply with one log: Dragonboat fell to 70,000/s with 450,000/s offered, and NATS to 82,000/s with 600,000/s. The search therefore uses steps of 12%.

### Settings, with 2,000 logs

| System and options | Rate | p50 ms | p99 ms | CPU µs per append |
|---|---|---|---|---|
| Dragonboat, queues of 32,768, tick 200 ms, `GOGC=400` | 30,000; 60,000 | 12; 14 | 23; 169 | 679; 400 |
| the same, linger 15 ms | 30,000; 60,000 | 19; 23 | 30; 116 | 574; 369 |
| the same, linger 15 ms, `GOMAXPROCS=8` | 30,000; 60,000 | 22; 31 | 40; 297 | 488; 302 |
| Dragonboat, Pebble in place of Tan | 40,000 | 19 | 90 | 546 |
| Dragonboat, tick 100 ms, `GOGC=100` | 40,000 | 17 | 132 | 582 |
| Dragonboat, tick 50 ms, `GOGC=200` | 40,000 | 15 | 102 | 618 |
| NATS, `GOMAXPROCS=32`, `GOGC=400` | 40,000 | 87 | 324 | 328 |
| NATS, `GOMAXPROCS=8`, `GOGC=400` | 40,000 | 7.6 | 49 | 462 |
| NATS, `GOMAXPROCS=6`, `GOGC=800` | 40,000; 50,000 | 11; 28 | 39; 64 | 370; 299 |
| NATS, `GOMAXPROCS=8`, `GOGC=400`, linger 15 ms | 40,000 | 13 | 104 | 407 |
| NATS with fsync, `GOGC=400` | 3,150; 5,000 | 2.6; 34 | 4.5; 259 | 2,056; 2,887 |

- **Batching does not help within 50 ms at 2,000 logs**: few logs get a second append in so short a time.
- **Dragonboat's tick of 50 ms holds.** Its longest wait at 20,000/s was 1.4 s after SIGSTOP and 1.6 s after SIGKILL, against 3.2 and 2.5 s with 100 ms. A shorter tick was not tried. NATS has no such setting, and waited 7.4 and 9.6 s.
- **No setting removed Dragonboat's stalls of 100 ms and more from 40,000/s on.** Their cause was not found.
- **Fast ingest and Pebble lost**, and were removed. Both are in 0e1a6c3. Fast ingest saves only acknowledgements, and one stream's limit is its work per message.
- **One message per batch is generous to NATS**, which then cannot address or deduplicate a record. It is the default because it is the best that a NATS user can do.
- **NATS with fsync now verifies in 1 to 6 s.** Before, the trial probably left it a backlog of minutes by offering 40,000/s for a whole step.

### With the resulting defaults

One run at a398710, with the searches and steps of 2 s. It adds longer linger times, and for Dragonboat a tick of 50 ms and a `MaxInMemLogSize` of 2 GiB divided among the logs.

| | Dragonboat | NATS | NATS with fsync |
|---|---|---|---|
| Peak goodput, 1 log | 458,000 | 354,000 | 114,000 |
| Peak goodput, 48 logs | 568,000 | 797,000 | >= 160,000 (cut off, not verified) |
| Peak goodput, 2,000 logs | 182,000 | not run | 8,500 |
| Highest rate, 2,000 logs | 15,000 | not run | 5,000 |
| One append at a time, p50 ms | 1.5 | not run | 1.8 |
| Longest wait after SIGKILL and SIGSTOP, s | 1.6, 1.8 | not run | 9.6, 6.1 |

Dragonboat's trial with 2,000 logs had 8 to 20% steal, so it does not show whether the short tick costs throughput; `dragonboat:tick=200ms` is the safer choice for its rates. NATS with fsync reached less than the 15,000/s above, perhaps because its peak phase follows the overload at 40,000/s. A time limit ended the run.

## The disk ceiling depends on the method

Each row is one run on another instance of the machine, in appends per second.

| Method | WAL + segments | Recycled segments | Written once |
|---|---|---|---|
| Bursts of 0.6 s, 3 writers of 1 MiB, buffered segments (below) | 265,000 to 340,000 | | 503,000 to 678,000 |
| 10 s, 6 writers of 4 MiB, fastest patterns, both files in turn | 445,000 | | 511,000 |
| The same for 8 s, from huge pages (the present method) | 895,000 | 798,000 | 1,614,000 |

The guess was that a sustained rate would be below the bursts. It is for a given pattern (1,568 MB/s over 10 s against 2,343 over 0.5 s, from ordinary pages), but the pattern matters more. From huge pages the disk took 5 GB/s for 8 s, so the host's cache probably serves it. Free space does not allow 60 s of growing files at that rate. The highest method is kept, because weir may use every technique in it.

## weir at 517df70 against the tag `baseline`

One run each with 2,000 logs and retention, steal at most 5%. `baseline` has retention and the backlog gauge, and works with the present client.

| | 517df70 | `baseline` |
|---|---|---|
| Highest rate for 60 s; its p99 and CPU per append | 190,000; 24 ms, 54 µs | 125,000; 44 ms, 110 µs |
| Peak goodput | 322,000 | 177,000 |
| p50, p99 and p99.9 at 40,000/s, ms | 2.8, 6.9, 17.6 | 2.2, 30, 44 |
| One append at a time, p50 ms (floor 0.19) | 0.84 | 0.90 |
| Longest wait after SIGKILL and SIGSTOP, ms | 95, 829 | 135, 733 |

The 190,000 is an error of the search: one stall failed the step at 200,000/s, while later steps met the objective up to 315,000/s. The search now needs two failures in a row.

## The first comparison

These runs used the commands as of 021ce8e, whose flags differ from today's. The load was 2,000 logs, 3 replicas, 1 KiB records and Zipf 0.8. **Each rate lasted only 4 or 5 s**, about one checkpoint interval or less, so none of these rates is shown to be sustainable.

### Roofline

```sh
go run ./bench/roofline -data-dir data -duration 600ms -file-bytes 134217728
```

Ranges over six runs, each just before one of weir's runs below.

| Pattern | 16 KiB + fdatasync, p50 ms | p99 ms | 3 writers of 1 MiB, MB/s |
|---|---|---|---|
| Buffered, growing file | 0.25 to 0.36 | 0.41 to 0.54 | 1,073 to 1,723 |
| O_DIRECT, growing file | 0.22 to 0.31 | 0.37 to 0.47 | 1,461 to 2,082 |
| Buffered, pre-written file | 0.15 to 0.22 | 0.26 to 0.35 | 2,363 to 3,396 |
| O_DIRECT, pre-written file | 0.12 to 0.17 | 0.24 to 0.33 | 1,963 to 2,574 |

The loopback round trip was 0.016 to 0.020 ms, so the latency floor is 0.15 to 0.21 ms. The ceiling with a WAL and buffered segments is 265,000 to 340,000 appends/s. Writing each payload once would allow 503,000 to 678,000. These are bursts of 0.6 s into three files, and probably overstate the sustained rate into 6,000.

### weir: 7984846 against the tag `baseline`

```sh
peers --systems weir=./weir.bin --logs 2000 --rates 80000,120000,160000,200000,250000,320000 \
  --duration 5s --rounds 1 --timeout 25s --data-dir data
```

The two servers alternated, three runs each, both with the client of 7984846. Every run passed verification, of 3.7 to 5.5 million records. A cell lists the runs in order.

| Offered/s | p99 ms | CPU µs per append | `baseline` p99 ms | `baseline` CPU µs |
|---|---|---|---|---|
| 40,000 | 6.4, 6.0, 6.1 | 203, 192, 203 | 24, 19, 19 | 195, 199, 207 |
| 80,000 | 11, 11, 11 | 132, 128, 135 | 43, 45, 40 | 159, 140, 139 |
| 120,000 | 15, 23, 25 | 102, 100, 104 | 59, 43, 42 | 127, 106, 108 |
| 160,000 | 24, 27, 36 | 90, 87, 89 | 184, 67, 91 | 112, 94, 86 |
| 200,000 | 39, 29, 85 | 74, 74, 68 | 134, missed, missed | 93, 82, 81 |

| | 7984846 | `baseline` |
|---|---|---|
| p50 and p99.9 at 40,000/s, ms | 2.3 to 2.4, and 7.9 to 8.6 | 2.1 to 2.4, and 32 to 41 |
| Highest rate with p99 <= 50 ms and no miss | 200,000, 200,000, **160,000** | **80,000**, 120,000, 120,000 |
| Goodput with 250,000/s offered | 222,516, **84,367**, 201,560 | 211,653, 197,572, 184,240 |
| Goodput with 320,000/s offered | **81,992**, not run, **89,098** | 214,769, not run, not run |
| Highest RSS of a node | 830 MiB | 830 MiB |
| Highest CPU steal | 3.5% | 11.3% |

The worst run's highest rate is about half of the disk ceiling that was measured just before it, and the best runs reach about 60%.

**Open problem: goodput collapses past saturation.** In all three runs of 7984846 it fell below 90,000/s, with no CPU steal to explain it. `baseline` kept at least 184,000/s at those rates. The cause was not investigated. The overload handling changed between the two commits, and is the first place to look.

### Peers

The same flags for all: `--logs 2000 --duration 4s --settle 1s --rounds 1 --data-dir data`, and:

```sh
peers --systems weir=./weir.bin --rates 40000                    # de44205
peers --systems dragonboat --rates 20000,80000,120000,160000
peers --systems nats --rates 15000,80000
peers --systems nats-fsync --rates 2500,5000
```

The four alternated, three runs each, on another instance of the same machine type. Versions: NATS 2.15.3 and Dragonboat v4 of 2022-12-29.

| | weir | NATS, fsync | NATS, default | Dragonboat |
|---|---|---|---|---|
| p50 ms at 40,000/s | 2.5, 2.4, 2.2 | 68 to 70% missed | 5.6, 8.0, 6.3 | 84, 16, 12 |
| p99 ms at 40,000/s | 11.0, 6.5, 4.9 | | 110, 136, 98 | 703, 232, 102 |
| CPU µs per append at 40,000/s | 199 to 212 | | 464 to 473 | 531 to 559 |
| RSS MiB at 40,000/s | 233 to 247 | 1,709 to 1,737 | 1,649 to 1,755 | 3,130 to 5,146 |
| Highest tried rate with p99 <= 50 ms and no miss | see above | 2,500, 5,000, 2,500 | 15,000 in all | none, 20,000, 20,000 |
| Highest goodput | see above | 4,829 to 4,996 | 78,440 to 78,938 | 109,807, 157,678, 157,954 |
| Highest CPU steal, % | 1.0, 0.1, 0.0 | 0.7, 0.8, 0.4 | 0.4, 2.7, 1.4 | **19.6, 9.6**, 4.9 |
| Verification | passed | **not completed** | passed | passed |

Read these with care:

- The peers got few rates. Their highest rates are lower bounds: 30,000/s was not tried on Dragonboat, nor anything between 15,000 and 40,000/s on NATS. Default NATS, and Dragonboat in two runs, kept up with the highest rate offered, so their peak goodput is unknown.
- CPU steal disturbed Dragonboat's first two runs. Compare with the third.
- All three NATS runs with fsync hit an outer time limit of 54 s after their last rate, and were killed before verification ended. Their figures are unverified.

At 40,000/s weir uses less than half of either peer's CPU time. Its worst highest rate is 8 times Dragonboat's best tried one. Its peak goodput, 199,000 to 223,000/s, is at most 1.4 times Dragonboat's.

## Decisions

- **One cluster per trial.** Creating 2,000 groups takes a peer 13 to 18 s, so a search with a new cluster for each rate is too slow. All phases share a cluster, and each step waits until the one before has drained.
- **Goodput counts acknowledgements that arrive during the step.** Counting all that meet the 2 s deadline would credit a 4 s step with up to 6 s of work. It omits the first fifth of the step, where a linger time of 100 ms would count against a peer.
- **A generator of its own.** `internal/bench` is built on weir's client, and the comparison needs the same code for every system. They share `internal/pace`.
- **weir starts through `weir dev`.** The first version used `internal/devcluster`, which failed on `baseline` because it passes a flag that did not exist then.
- **Multiplexed Tan through `go:linkname`.** The pinned Dragonboat does not export the mode that suits thousands of groups.
- **Ports below the ephemeral range.** With ports from `listen(0)`, one NATS cluster failed to start, probably because an outgoing connection took its port.
- **A step ends once it cannot meet the objective**, so a hold above the limit costs seconds and not a minute.
- **Retention by size.** A limit by age would have to be about 15 s to act within a hold, and would leave nothing to verify.
- **Only weir holds its rate for 60 s.** Short steps can only overstate a peer.
