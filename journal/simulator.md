# The simulator

## Problem

A new Raft core with no heartbeats, credit and out-of-band snapshots has to be proven anew. `test/sim` runs the
production `replica`, `raft`, `flow`, `sequencer` and `entrycache` packages in one goroutine. The WAL, apply
engine, transport, failure detector and catalog are models, so bugs in those are outside its reach.

## Design

- **Small limits.** A backlog of 8 to 200 entries and a cache of as little as 256 bytes make pauses, snapshots
  and WAL reads routine. With the default limits, a run of a few hundred appends would reach none of them.
- **Each seed draws its own subset of faults**, so that some runs concentrate on two or three.
- **Triggered faults** follow a vote, an election or a configuration entry within a few round trips.
- **Causes are checked, not only effects.** An acknowledgement before fsync loses data only if the right nodes
  then crash. A check of each outgoing message against the durable disk catches it in the first seed.
- **Silence is checked.** At the end the event queue must be empty, and all voters must hold the same state.
- **Progress** is required within 5 s, counted from 3 s after the fault phase. The simulator does not
  measure failover time.

## The long run

At commit fa95427, seeds 1 to 100,000 pass in 84 s on 14 shared cores (`GOGC=800`). They contain 375 million
events, 12.3 million acknowledged appends, 2.3 million reads, 750,000 elections, 548,000 crashes, 442,000
configuration entries, 373,000 pauses, 451,000 snapshot installs, 31,000 log truncations, 24,000 wiped disks and
22,000 rolled-back disks. `go test ./test/sim` runs seeds 1 to 400, and fails if they miss one of these states.

## What it found

Seed numbers belong to the simulator of that time. Each fix has a scripted test in `internal/raft`.

| First seed | Finding | Fix |
|---|---|---|
| 874 | A removed leader was deleted before it handed over. Its node stayed alive, so its followers waited forever. | A follower keeps querying a leader that is not a voter. |
| 2,707 | **Loss of a committed entry.** A unanimous election cleared a rolled-back replica's suspicion at once. Before it had regained its entries, it helped to elect a leader that lacked them. | The suspicion ends when the replica durably holds an entry of the unanimous leader. |
| 69,366 | A candidate counted a suspect vote as a chance to win, and refused pre-votes for its whole backed-off timeout. | The rule for losing mirrors the rule for winning. |
| 73,804 | A follower kept the highest snapshot target that it had seen. After a failover no replica had applied that far, and the log could not commit without this follower. | The current leader's target replaces it. |
| 25,406 | A disk was rolled back to a time when its replica was the only voter. | None is possible in the core; see `raft-core.md`. The simulator now treats that rollback as detected by the peers. |

A scripted test found one more: a stale leader and a follower with a later snapshot exchanged rejections
without pause. The simulator had missed it, because the loop ends when the leader is deposed.

## Wrong guesses

- The first 400 seeds passed on the first run, which proved little. The counters showed that no snapshot had
  ever kept a log suffix, so a fault now delivers snapshots that nobody is waiting for.
- 50,000 passing seeds proved less than they seemed to. Two broken rules about reads needed 895 seeds, or
  survived 5,000, because an isolated leader stepped down too soon to serve a stale read. A fault now stalls its
  failure detector. The next long run, which also let suspect replicas stay, found the last three rows above.

## It can fail

`test/sim/mutate.sh` breaks one rule at a time with `go test -overlay`, and runs up to 20,000 seeds and the
scripted tests. At commit fa95427 all 25 are caught, 23 of them by the simulator.

| Broken rule | Simulator: lowest failing seed (check) | First failing scripted test |
|---|---|---|
| follower acknowledges before fsync | 1 (I1) | TestPinIsCapped |
| leader counts itself before fsync | 1 (I1) | TestCommitNeedsDurableMajority |
| earlier term committed by count | 2 (commit rule) | TestFigure8 |
| restart forgets the vote | 224 (single vote) | TestVoteWaitsForDiskAndSurvivesRestart |
| two votes in one term | 13 (single vote) | TestFigure8 |
| vote request before fsync | 1 (vote durability) | TestVoteRequestWaitsForDurableTerm |
| vote before fsync | 1 (vote durability) | TestVoteWaitsForDiskAndSurvivesRestart |
| vote compares log length only | 10 (leader completeness) | missed |
| append ignores the previous term | 2 (log matching) | TestFigure8 |
| follower commits unverified entries | 1 (persisted commit) | TestFigure8 |
| truncated entries still count as durable | 5063 (I1) | TestReplacedEntriesAreNotAcknowledgedEarly |
| persisted commit covers unwritten entries | 246 (persisted commit) | TestPersistedCommitCoversOnlyEarlierWrites |
| voters change without a joint configuration | 134 (election safety) | TestTransitionMatchesEtcd |
| joint commit ignores the outgoing voters | 3 (I1) | TestQuorumMatchesEtcd |
| read without a quorum | 146 (P2) | TestResponseToUnsentReadRoundConfirmsNothing |
| read before the first commit | 1 (P2) | TestNewLeaderWaitsForItsFirstCommit |
| old heartbeat response confirms a read | 1721 (P2) | TestDelayedHeartbeatResponseConfirmsNoLaterRead |
| snapshot confirms a stale leader | missed | TestSnapshotDoesNotConfirmStaleLeader |
| snapshot drops a matching suffix | 914 (I6) | missed |
| suspect vote counts | 1175 (leader completeness) | TestCandidateGivesUpWhenOnlySuspectVotesRemain |
| suspicion ends before catch-up | 1175 (leader completeness) | TestSuspicionEndsOnlyAfterCatchingUp |
| follower ignores its credit | missed | TestRequiredFollowersAreNotPaused |
| credit exceeds the backlog limit | 3 (I2) | missed |
| WAL released before the checkpoint | 1 (I6) | missed |
| busy for a proposed append | 1 (I8) | missed |

Of the simulator's two misses, the first needs a stale leader, a conflicting entry and a snapshot at the same
index. The second is masked by the leader, which sends nothing beyond the advertised credit.

## Seed 172 and P5

Seed 172 failed P5 on a draft of 2c5374a. Of about 80 trees of that day, drafts included, it fails on that one only. The fault was the
simulator's. It suspends failure detection while a node that was rolled back without a trace catches up, and did not resume it. A dead
voter therefore stayed unsuspected, and the restarted voters rightly waited for its answer. With f0a3151 alone applied to the draft, the
trace is the same up to the missing suspicion, and the seed passes. The learner's fix in 64b1a51 was the first guess, and changes nothing.
Seeds 1 to 60,000 pass at f7e5abf.
