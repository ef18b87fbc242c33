# Votes after a restart

## Problem

In v0.1.0 a replica voted with whatever its WAL still held. Only a peer's record of its WAL position could expose a
loss, and peers persist that record once a second. On processes (`test/safety/lost_writes_test.go`, 3 runs each), one
flipped bit in the last write lost an append in every run, also with all nodes started together, and a removed WAL file
lost 45 of 101.

## Options

| Option | Result |
|---|---|
| Treat an unreadable last write like a copied directory | Rejected by reasoning. Each power loss would make all logs of a node need a unanimous election, including idle ones. |
| A vote floor per log | Chosen. It restricts only the logs in that write, and only against candidates that lack its entries. |
| Persist the peers' positions with every write | Rejected by reasoning. A follower's position reaches the leader after the leader's own write, so it would cost an fsync before each acknowledgement. |
| A quorum with a restarted voter waits for all reachable voters | Chosen. The other logs are the durable witnesses. Voters that have caught up since their start do not wait, so failover is unchanged. |
| Limit that wait by a timeout | Rejected. A node that starts thousands of replicas is reachable long before it answers. |

## What the first design missed

- A node that lacks the replica, or cannot start it, never answers, and would be waited for without end. It abstains.
- A voter with a slow disk would delay the election by its fsync. It answers a repeated request at once, without a vote.
- A sole voter that loses the entry which promoted its learners is unanimous by itself, so learners are asked too. A
  learner can hold an entry that its leader never synced and cannot campaign, so it compares logs only if it is a voter
  in its own configuration.
- A candidate on a copied directory was briefly allowed to win by a majority of other voters. It may have led that term
  before. `TestFrozenCandidateGetsNoVoteFromDiskRestoredMeanwhile` failed, and the rule was restored.
- A conflict with a committed entry is not always a divergence: a snapshot from a later term contradicts a stale leader.

## Cost after a power loss on all six nodes

| Cluster | All nodes return | One node stays dead |
|---|---|---|
| `test/virtual`, which tears writes: 300 logs, 4,000 appends/s of 1,000 bytes, fsyncs of 2 ms, 20 seeds per column | Every log has a leader after 0.65 s of virtual time | One log waits in one seed and none in the other 19 (mean 0.05) |
| Real machines, whose injected power loss tears no direct write: 2,000 logs, 4,000 appends/s | All resume within 1.9 s of the start command | All resume within 2.0 s |

A last frame without its trailer later came to make the whole node suspect ([safety-review.md](safety-review.md)). The
virtual measurement with one dead node was then repeated, also on a disk that keeps or loses whole blocks:

| Unit that a power loss keeps or loses at random | Rule for a missing trailer | Seeds | Waiting logs of 300 |
|---|---|---|---|
| Sector of 512 bytes, as in `test/virtual` | Suspect | 40 | None. No node lacked its trailer. |
| Block of 4 KiB | Intact | 20 | One in one seed (mean 0.05) |
| Block of 4 KiB | Suspect | 20 | 60 to 112 in 8 seeds and none in 12 (mean 27). 9 nodes of 100 lacked their trailer. |

Independent sectors hide the cost: all 8 of one block survive and none of the next with a probability of 2^-16 at most.
In these runs nearly every node is in a write when the power fails. How often a real disk tears such a write was not
measured. The logs resume when the dead node returns, or after `weir log recover`.

A frame's header now holds a checksum of the block that its trailer replaces, and segments are pre-written with 16 random bytes in
each block. A block that still has that checksum proves that the write never completed. Blocks of equal bytes prove nothing,
because an erasure produces them. The WAL keeps 8 bytes of memory for each block, and hashes its data a second time.

| The same scenario with blocks of 4 KiB, 20 seeds | Waiting logs with one dead node | After its return |
|---|---|---|
| Without that checksum | 60 to 111 in 8 seeds, and one in another | One log in one seed needed an operator |
| With it | One in 2 seeds | None |

Filler alone would have passed this scenario and gained little in service, where segments are recycled. A segment that was not
pre-written (a new WAL's first, and new ones on a slow disk) still gives the former result during its first use.

## When every copy may be lost

A unanimous election proves only that no log is ahead of the winner's. With one replica, one flipped bit in the last write
therefore gave an acknowledged offset to the next append, without any message. So did the same damage on all holders of a larger log.

| Ballots of a unanimous election | Result |
|---|---|
| A sole voter with a floor, or on a directory that may be old | The log waits for `weir log recover`. |
| A quorum of restricted votes, with a floor that the candidate misses | The same. A power loss that tears the same entry on two disks, and leaves no old sector in either write, now needs an operator too. |
| A quorum of copied directories without a floor | The log continues. Waiting would stop every log of a cluster that was moved to other volumes. |

An acceptance that only permits the election would copy no replica again. It was not made the operator's command, because a
forced recovery also tells readers that offsets were used twice. The simulator uses it, since its faults spare a majority of the disks.

## The simulator

With torn writes, 5 of the first 1,829 seeds made no progress. Each had also wiped a disk of the same log. That wait is
the rule's price, since the wiped disk may have held the entry, so the simulator no longer combines the two.

Rollbacks without a trace lost entries in 2 seeds of 10,000. In both, the simulator had let the holder be suspected
before the victim had caught up, which is the residual case.

Seed 17,613 of 20,000 ended without a leader, with all nodes up. One voter held an uncommitted promotion of a learner.
The next leader's first entry had reached only that learner. After a restart the voter waited for the learner's longer
log, the others waited for the voter's, and a learner cannot campaign. A learner's ballot now carries no position
(`TestRestartedMajorityDoesNotYieldToLearnerThatMissedItsPromotion`). It still refuses that candidate, so the same state
needs an operator if vote floors also rule out a majority.

Two new mutations passed every test at first: a floor that compares only the index, and a rolled-back replica that
follows any leader. Each now has a scripted test. With 6,400 seeds the simulator finds 32 of the 41 mutations, and the
scripted tests find the other 9.
