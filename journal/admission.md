# One admission rule

## Problem

Five rules shed by delay: three in the client, `flow.Gate`, and the leader's "a third of the deadline". The gate had three end times
that stood for modes. Three failures were known:

- Beside an overload of 1 MB appends, quiet logs missed 60 to 80%.
- With fsyncs of 400 ms, a new cluster acknowledged a quarter of 2,000 appends/s.
- On disks of 3 MB/s, a cold start timed out for 10 s.

Measuring added a fourth. With 2,000 busy logs of small appends, quiet logs missed 33 to 40%.

## Three rules

All three share the states, the estimator and the reserve for quiet logs. 227977c selects them by `WEIR_ADMISSION_RULE`, and 4be0f10
removed two.

- **Rate:** limit = the recent maximum of the commit rate x (1.25 base delays + 40 ms).
- **Queue:** no rate. In each commit delay, a window moves half of the way to the size at which the measured delay meets that target.
- **Fixed:** rate x (base delay + 700 ms), without probes.

The model is that of `core/admission`'s tests, with a capacity of 40,000/s. "Gate" is the code before this work.

| Virtual time | Rate | Queue | Fixed | Gate |
|---|---|---|---|---|
| Model: mean delay at 3x, ms | 84 | 60 | 835 | 83 |
| Model: goodput between stalls, base delay 200 ms | 96% | 66% | 80% | 94% |
| Model: base delay alternates between 5 and 150 ms | 91% | 88% | 100% | 96% |
| Model: timeouts after the capacity falls to a fifth | 0 | 0 | 47,082 | 0 |
| Cluster, 12 MB/s at 3x: goodput; p50 in ms | 1,216 to 1,333; 348 to 443 | 1,282; 507 | 1,299; 936 | 1,087; 401 |
| Cluster, 3 MB/s at 3x: goodput; timeouts | 1,268 to 1,338; 0 | 1,213; 0 | 1,256; 1,641 | 784; 0 |
| Cluster, 1 MB appends at 3x: quiet misses of 160 | 0 | 0 | 0 | 98 |

The real machines were three with two cores and their own disks, and two generators. The load had 2,000 logs, Zipf 0.8, 1 KiB, TLS and
no retries, beside 100 quiet logs at 2/s, which were read back. Every run is a cold start. **Each figure is one run**, of 60 s for Rate
and of 30 s for the others unless marked. One machine had 30% steal, and equal CPU runs differ by a fifth.

| Goodput; quiet misses; p50 in ms | Rate | Queue | Fixed | Gate |
|---|---|---|---|---|
| Disks of 40 MiB/s, 50,000/s offered; 17,000/s was just sustained | 17,337; 0.3%; 264 | 18,469; 3.6%; 647 | | 18,079; 33%; 340 |
| The same after the first sixth | 16,739 | 17,328 | | 17,314 |
| Those disks, 50 appends/s of 1 MB | 19; 0.03%; 351 | | | 21; 63%; 741 |
| CPU, 140,000/s, before the graded reserve below | 38,424; 2.0%; 200 | 40,923; 5.0%; 383 | 33,646; 18%; 816 | 34,170; 40%; 212 |
| CPU, 120,000/s for 60 s | 44,340; 5.5%; 119, and 36,121; 0.5%; 202 | | | 38,186; 35%; 189 |
| CPU, 300 appends/s of 1 MB for 30 s | 67; 4.1%; 472 | | | |

Offered 35,000, 45,000 and 55,000/s, the CPUs gave 29,700, 33,000 and 36,200/s. Goodput rises with the overload, probably because
batches grow, so these machines have no sharp peak.

Rate was chosen. Queue's goodput is the same within the noise, but it takes every stall for a queue, and on real machines its delay was
twice as long.

## What mattered more than the rule

| Change | Gain by itself, in virtual time |
|---|---|
| A log is quiet by what it offers, not by what it holds. A log of large appends, or one of 2,000, mostly holds nothing when it asks | With the next row, see the tables |
| The reserve is graded: the fuller it is, the quieter a log must be, and the smaller its append | Quiet refusals beside 1 MB appends: 19 of 240, then none |
| A new WAL segment holds eight of the pending groups, and its directory is synced beside its first frame. A new WAL's segments of 2 MiB cost three fsyncs each | 200 ms fsyncs at 40 MB/s: 8% acknowledged, then 97% |
| No zeros are pre-written while group commits take over 10 ms. They took 1.2 of 3 MB/s | 3 MB/s at 3x: 1,025/s, then 1,368/s |
| A registration that needs no commit is no sample. It had set the base delay to zero | 200 ms fsyncs with retries: 41%, then 100% |
| One probe raises the base delay by at most a quarter and 40 ms, and one sample by 20 ms; an idle class of I/O saves less | 3 MB/s at 3x, runs with timeouts: 3 of 8, then 2 of 36 (together) |
| Balancing sends no leader to a node whose four fsyncs outlast the wait for a hand-over | 400 ms fsyncs at 10 MB/s, runs with a miss: 32 of 36, then 0 of 24 |
| A leader with a backlogged WAL hands over only to a node whose fsyncs are four times faster | 1 MB appends at 3x, runs in which quiet logs missed over 1%: 5 of 42, then 0 of 48 |
| The client's stall timeout and the timeout of a retry allow for its round trip | 400 ms fsyncs at 10 MB/s: timeouts until the end, then none after 3 s (the second change alone) |

Wrong guesses:

- **The gate caused the cold start's failure** (`disk-share.md`). The new controller alone was as bad, until the WAL's segments changed.
- **Twice the base delay is a safe target, as in BBR.** Nodes that share a queue overestimate both factors, and the delay grew to the cap.
- **Idle time should not count in the rate.** A lone 1 MB append then showed the WAL's speed, which three nodes each claimed.
- **A delay near the deadline is a queue.** With 400 ms fsyncs, a commit takes 400 to 1,200 ms without one.

## The other rules

The leader now refuses only an append whose deadline has passed. The producer's predicted queue time is gone, and one rule remains
there: nothing is sent in the second half of its timeout, except a retry after an outage. The session's bound of 1 MiB for 50 ms stays,
because no server sees that queue. Without it, three times a client link's bandwidth gave 2,886 acknowledged and 13,312 timed out,
against 10,407 and 752. The server's 5 ms of coalescing refuses nothing, and follows the state.

The controller is larger than the gate: about 440 lines of code against 240, of which the quiet logs take 60.

## Open

[admission-parts.md](admission-parts.md) continues from here.

- In one CPU run the slowest machine fell about 200 MB behind as a follower, and 4% of the quiet appends timed out. That build had no
  health classifier.
- In the other CPU runs, quiet logs missed almost only in the first sixth of the run, on the cold cluster.
- On 3 MB/s, 880/s has no miss. At 1,190/s, which is 90% of what the disk allows, checkpoints stall the WAL for longer than 700 ms
  and 1 to 6% are missed. A cold start at 15 times the disk's rate needs about 6 s.
- With 400 ms fsyncs at 40 MB/s per node, a segment of 64 MiB holds two or three groups, and each rotation costs an fsync. About 80% is
  acknowledged, and 50% with retries. A segment's empty first frame would have to go.
- 1 MB appends on disks of 20 MB/s: one for each node is already a long group commit, and a quarter of the quiet appends time out.
