# A standby: the history of a voter on a busy disk

## Problem

In `s2` a replica fetches S bytes on a disk of R = 100 MB/s, beside W = 41 MB/s of appends. With a tail it is a spare after 0.3 s, but
[1 GB took 125 s](quiet-runs.md#the-main-job), where v0.3.0 took 22 s. That was 2.2 times S/(R − 2W), for no known reason. From W = R/2 on, the replica
was paused again and again, each tail added a missing range, and the history never completed.

The disk's bytes by class left no mystery: the WAL took 45 MB/s, apply 45, the fetch 7 to 10 and maintenance 3. W had been counted without headers and padding.
A tenth more of it, twice, is half of what R − 2W leaves. So the scheduler wasted nothing, and only writing each record once could help.

## Options

| Option | Verdict |
|---|---|
| Follow the log, but skip apply and take further tails | Not built. It breaks H2, and each skipped record must still be fetched, which is its second write |
| Take entries into memory, apply them, and write the WAL only when a quorum needs it | Not built. It writes once and keeps a true follower, but a checkpoint would cover entries that the WAL never had, which the WAL, key files and the entry cache all rule out |
| No tail on a busy disk, as in v0.3.0 | It converges, but the log has no spare for the whole copy |
| Keep importing the newest records beside the fetch | Not built. It leaves as many bytes with two copies, and a tail takes as long from 1 s behind as from an hour |
| **Stop following, and take a tail when the log needs one** | Chosen |

A standby advertises no credit, so its leader pauses it as usual. It postpones that snapshot until its missing ranges are filled, and then takes it whole. Nothing in Raft or in H1 to H3 changes.

It begins if the transfers wait for the local disk, the fetch is slower than the writers, and more than 5 s of it remain. It then at least doubles the rate. Only the 16 busiest logs stop by
themselves, because thousands of tails at once would take seconds; the others become standbys only if they were paused anyway, and do not count as spares.

It ends when the leader says that the quorum needs it, or any other voter is unhealthy or has a slow fsync. The second rule matters: a leader does not call a paused
follower needed while the other one is merely slow. It also ends, for a minute, if the sources and not the disk prove to be the limit.

## Is it a spare?

`has_spare` says that appends would go on after the loss of one more voter. A standby counts while its transfers outrun the writers. In virtual time, with 4 MB/s on a disk of 2.7 times that, three things were needed for no miss:

- Appends wait for its tail as for a hand-over, instead of 100 ms.
- It reacts to a peer's running fsync of 190 ms. Waiting for the verdict on a hung disk missed 20 appends.
- That alone missed 180, because the tail then came from the hung node, which still counted as healthy. The choice of a source now looks at the running fsync too.

Between that failure and the tail, new records wait; none is acknowledged on fewer disks than before.

## Results

| `s2` with 0.88 GB, its kill, partition and change of leader; five shared cores, tmpfs, one run each | History complete after |
|---|---|
| Following all the time, extrapolated from 8 MB/s | About 110 s |
| Standby | 39.4 s |
| Also no join of segments while transfers keep the disk busy; it took 35 MB/s | 26.5 s |

The rest above S/(R − W), 15 s, is mostly constant: a second of following after each tail, the pre-writing of the WAL after each start, and the partition, during which the standby cannot tell that its log is safe.

| Further runs at 40,000 appends/s, one each; none missed an append | Spare after | History complete after |
|---|---|---|
| 1.69 GB, read back and verified, at 5% of steal | 0.3 s | 43.5 s, or 1.52 × S/(R − W). The scenario's target is 1.3, and v0.3.0 had 1.23 with 1 GB |
| 0.27 GB on a disk of 56 MB/s, which cannot follow the log; not read back | 0.3 s | 57.5 s, or 3.2 ×, with a backlog of at most 59 MiB |

On the second disk the replica then pauses every few seconds, and completes its history each time. The controller moves such a replica after `--repair-after`. 20 GB were not run: they need 110 GB of disk.

On a heavily shared machine, 0.85 GB later took 34.6 s, or 2.4 ×, and 32.8 s before [the changes for slow disks](needed-replicas.md#bounding-both-debts). Both had a spare after 0.3 s and missed no append.
Two runs ended unconverged at a limit of 12 GB of disk: 1.47 GB after 45 s, and 0.42 GB with `-disk-rate 51000000` after 76 s. Each is 1.8 times its ideal time.

In `s2-second-fault` the leader is killed during the standby. Two runs missed 0 of 700,000 appends each, and the longest wait was 169 and 208 ms.

Not built: staying on standby while only the standby itself cannot reach the other follower. By the arithmetic it would save an eighth of the time in `s2`, but every real failure of that follower would be noticed 300 ms later.

## The release against ffa0747

Commit c1007daf alternated with ffa0747, each with its own `go run ./test/fault/cmd/scenario -duration 73s s2`, alone on 32 cores with 0.01% of steal. All three nodes were on a tmpfs, and the receiver was limited to R.
S was 3.23 GB, so S/(R − W) is 54.7 s. Every run read back its 6 to 7 million appends and passed `weir verify`, and the bytes received were within 0.01% of those needed.

| Run, in order | Spare after | History complete after; × S/(R − W) | Missed | p99; slowest, in ms | Peak backlog, MiB | Pauses | MiB fetched; applied |
|---|---|---|---|---|---|---|---|
| ffa0747 | | 62.9 s; 1.15 | 0 of 3.1 million | 4.3; 96 | 31 | 2 | 5,724 |
| c1007daf | 0.3 s | 81.6 s; **1.49** | 0 of 3.9 million | 2.9; 19 | 64 | 5 | 6,135; 583 |
| ffa0747 | | 63.1 s; 1.15 | 0 of 3.1 million | 2.3; 12 | 27 | 2 | 5,737 |
| c1007daf | 0.3 s | 89.3 s; **1.63** | 0 of 4.2 million | 2.4; 11 | 64 | 6 | 6,077; 967 |
| ffa0747 | | 63.1 s; 1.15 | 0 of 3.1 million | 2.2; 9 | 26 | 2 | 5,737 |
| c1007daf | 0.3 s | 73.0 s; **1.33** | 0 of 3.5 million | 2.4; 14 | 64 | 5 | 6,179; 181 |

ffa0747 has no tail, so its replica is a spare only with the whole history. The backlog of c1007daf reached its limit and did not exceed it. All three of its runs missed the scenario's target of 1.3.
The time rises with the bytes that the replica applied while it followed, which it writes twice. Why it followed for longer in two runs was not examined. Neither 20 GB nor a disk with 10 MB/s to spare was run here.

## Independent test

Three real nodes on five shared cores took 5 MB/s of keyed appends on 1 to 200 logs, with reads, lookups and repeated keys. One follower returned 128 or 256 MB behind, mostly on a disk of 2.8 W.
About 40 runs each added a fault during its standby, most of them on the leader and on the other follower in turn. They were kills, freezes, isolation, cut and limited links, full, hung and slow disks, stopped apply, an erased
directory, a power loss on all nodes, a move and a loan. Two began with v0.3.0, and took no tail before the upgrade had ended. In two, a leader had only a tail for about 30 s, and answered old keys and reads.

No acknowledged append was lost, moved or repeated, and `weir verify` passed each time. The checker found 40 of 40 falsified offsets. The seeded action `interrupt-standby` now draws such faults, and reaches a standby in about half of its calls.

| Find; one run each | Cause | Result |
|---|---|---|
| With the other follower's link at W/2, 5,279 of 12,508 appends got `busy`, until the standby had ended by itself | The standby knew a list of faults, and this one gets no verdict | Fixed. The leader calls it needed once an append has waited 250 ms, whatever the cause. It then follows for at least 10 s. Two runs missed none in the same 10 s. One, with a backlog limit of 16 MiB, later missed 2,024 while the link stayed limited |
| With 12 logs, a kill missed 131 and 526 appends | The leader pauses a follower only behind a checkpoint, up to 10 s later. Until then it had to write all that it had missed, before any new entry | Mostly fixed. A standby that ends early asks for a tail by itself, and takes no entries for up to 2 s. Four later runs missed none. Two missed 139 and 346 in the first 3 s, for no known reason |
| After the loss of the leader, its loan stayed a learner | H1 waited for the former standby, which the log now needed and which gained 1 MB/s. The loan deferred its own fetch for `--repair-after` | Fixed; see [loans.md](loans.md#one-fetch-at-a-time) |
| On a disk of 1.6 W, 3,527 of 12,512 appends missed after a kill, from its fourth second on | A standby counts as a spare from R > W on, and following needs 2 W | Open. A follower on that disk counts too |
| After a power loss on all nodes, with one staying down, 8,090 and 9,824 of 12,800 missed | Probably the replay of up to 39 MB of backlog on the slow disk, which also won elections | Open |
| With 12 logs, the two busiest were on standby for over 65 s, where S/(R − W) is 15 s | The ten others had resumed, and the padding of their small group commits took much of the disk. The transfers got 4 to 5 MB/s. 100 logs on a disk of 3.5 W took 35 s | Open. They stayed spares, and gained |

At its small size `s2` cannot check the lag after 30% of the ideal time, as v0.3.0 did: it is then within 2% of S in most runs. The full size checks that again, and the small one checks at 150%.

## Two tests that failed at random

**A source whose disk has just hung.** `TestStandbyReplacesAFailedVoterWithoutAMiss/hung_disk` missed appends for 3 s in 6 of 108 runs. The standby claimed the source of its tail 0.3 s after the
hang, before a report showed it, and stayed until the stream's timeout. An urgent recovery now leaves a source whose disk stalls, if another is healthy: 0 of 78 runs failed.
Leaving every degraded source made seed 268 fail in 5 of 30 runs, against 2 of 79 without the change and 0 of 37 with this form.
Unlimited, that made no progress between two sources that stall in turn, so the turn after such a change keeps its source.
[A rule on progress](snapshot-transfer.md#a-source-with-a-stalled-disk) has since replaced this one.

**A set-up that varies.** `TestStandbyThatIsNotPausedYetSkipsWhatItHasMissed` needs one of four logs on standby within 10 s, which 5 of 60 runs did not reach: its tail came after the other logs', or it gained too little to count
as a spare. The product was not changed. The test now starts up to six clusters until one reaches that state, and injects its fault once.
