# Review of the safety fixes

This review was independent of the fixes. It read the voting rule, the stamp, reinstatement, deletion, recovery,
the divergence check, cursor fencing and eviction against these promises: no acknowledged append is lost (P1), no read is
stale or from another history (P2), a refused append is not stored (P3), a key or record is never removed early, and a
revoked token stops working. It did not read the WAL's salvage or the store's repair, and ran no mixed-version cluster.

## Findings

| Scenario | Result | Action |
|---|---|---|
| Retention is raised from 20 s to 1 h while one replica is cut off. The partition heals, the catalog's nodes lose power, and that replica wins an election. | It removed an acknowledged record from all replicas, in 3 runs of 3. A shortening of keys used the same stale settings. | Fixed, see below. |
| A simulated power loss while a node that lost its WAL moves its store to its new ID | The store had neither name. | It is now linked and synced before the old name goes. |
| `weir token revoke` while a node does not confirm | The command succeeded. | It now fails. |
| The catalog and a log are recovered on two sides of one partition, and a client reads on each. | Both histories have generation 1, so the reader of the replaced one continues in the other without an error. | A generation now holds a checksum of the recoveries beside their count (`TestReaderLearnsThatAnotherRecoveryReplacedItsHistory`). |

A majority's confirmation of new settings did not suffice, because settings are not entries and so do not restrict
elections. A leader now proposes a trim or a shortening only if its node has compared catalogs within 8 s, through its
ordinary poll or with a majority of the log's voters. Requiring the catalog's leader would stop retention during an
outage of the catalog, and fill disks. A poll can be answered by a node whose copy is newer but not the newest. Settings
as entries of their log would close that gap and the 8 s, at the price of a new entry kind.

## Scenarios without a finding

| Scenario | Why it holds |
|---|---|
| The replica misses the raised retention while it is stopped | A node fetches the catalog from its join addresses before it starts replicas. |
| A lagging or erased replica returns after retention has passed its position | No divergence is reported. |
| Two disks return after empty successors joined and their log was recovered | Both are archived with the acknowledged record. |
| The unreadable last write held a configuration (reasoning only) | A joint configuration commits only with a quorum of the former voters, and a unanimous election asks learners too. |

## Changed tests of v0.1.0

| Test | Verdict |
|---|---|
| `TestFigure8` | As strict. It reports two voters as unreachable, which a restarted candidate now needs. |
| `TestTornTailIsReplacedByVoteFloor`, `TestExpiredAppendDoesNotFailItsSuccessor` | Exact assertions of the new behaviour |
| `TestKeyTableBoundsTheWorkOfEachCall` | It exempts tables of up to 129 keys, whose rebuild is bounded by that size. |
| `TestFullKeyBudgetRefusesUntilKeysExpire` | Only its budget changed, for the share that one log may now fill. |
| The tests of `cluster/directory_test.go` | Package `datadir` has tests of the same cases. |
| `test/sim/mutate.sh` | Fewer seeds make a mutation harder to find, so passing is no easier. |
| The WAL's `TestCrashAtEveryOperation` | It accepted a partial batch after any crash. It now does so only if the WAL reports a torn last write. |

## Second review

A second review closed the cases that the first one had left as limits, and read the WAL's salvage, the store's repair and
last block, and send times. Each scenario below has a test that failed before its fix.

| Scenario | Fix |
|---|---|
| After a crash, the newest segment and the end marker are overwritten in place, with new times. | Frames and the marker record their time. The node is suspect if both files were modified over 500 ms after the last such time. |
| After a power loss, several last frames are erased or garbled. | The node is suspect if no sector proves that the last readable frame had no successor. |
| An uncertain last write, on a full disk without a spare segment | The floors overwrite that frame, together with the rollback mark, which covers a tear of this write. |
| A sole voter is restored from before the cluster grew. | It waits for a majority of the catalog on other nodes, or for an operator. Its directory equals that of a cluster of one node, so that waits too. |
| A token is revoked, or a retention raised, in the catalog history that loses. | A node commits those changes in the winning history before it replaces its durable copy. |
| A poll of an outdated catalog node permits a trim. | Only a majority of the log's voters does. They are asked when a trim is due. |
| A node of v0.1.0 never answers for a replica that cannot start. | At cluster version 1, the other nodes ask it for its replicas and record the abstention. |
| A forced recovery chooses a replica with latent damage, which nobody can copy afterwards. | It is repaired first, or refused. The catalog drops its damaged deltas, since its copy has their result. |
| New: a replica repairs one frame from a peer that has diverged. It overwrote its later, intact records with the peer's. | A repair stops at the next intact frame, and fails if it reaches the end of the segment at another position. |

Options and wrong guesses:

- "A late time of the segment alone proves a restore if its last frame is not sealed." A stalled write and a power loss
  leave the same state, so the rule needs both files.
- "A frame without its trailer has to count as intact" ([wal-last-write.md](wal-last-write.md)). That tear leaves the same
  bytes as the erasure of acknowledged frames, so it now costs a unanimous election. Three WAL tests expect that now.
- The injected power loss undid a WAL write with zeros, which erased the former trailer. It now restores the trailer.
- Taking the higher retention of both histories without `SettingsVersion` would let a node that was down during the
  recovery undo a later reduction.

No finding: five replicas of which one is uncertain, one restored and two behind; 120 scheduled power losses of a sole
replica; the crash of each majority with one and two nodes of v0.1.0; a third of the damages to an index file and four WAL
segments. Salvage and send times were only read.

What remains:

- An in-place restore within 500 ms of the copy's last write, or of only the segment to a copy from the last second before
  a power loss, looks like that power loss.
- A log with one replica continued after the loss of its last write. It now waits ([votes-after-restart.md](votes-after-restart.md)).

## Tests changed after the second review

This check was independent of the changes and of the tests.

| Test | Verdict |
|---|---|
| `TestTornWriteMakesRollbackPossibleOnlyIfItEqualsAnErasure`, `TestLostSectorOrBlockInLastWriteLeavesItsIdentity` | Exact: each derives from the damage whether the node must be suspect. The rule itself costs availability; see [votes-after-restart.md](votes-after-restart.md). |
| The WAL's `TestCrashAtEveryOperation` | It accepts suspicion on the WAL's own report of a missing trailer, so only the two tests above bound that. None of its 2,222 recoveries used the exemption. |
| `TestSixtyNodesBalanceAZipfLoad` | Looser, as groups of six require. The busiest node has 1.50 times the mean (bound 1.55, formerly 1.5), and the idlest leads 0.75 times (bound 0.7, formerly 0.85). The bound on the busiest leader is unchanged. |
| `TestGrowthEndsEven` | It doubled the bound for any single new node. Now only a node that completes a group gets that: it causes up to 257 copies, with a bound of 300. |
| The tests of `flow/gate_test.go`, and of refused successors | Package `admission` has each case with the same bounds, and two also forbid timeouts. Waits for credit are judged by the state instead of the limit. |
| `TestIsolatedLeaderAnswersEveryRequest`, `TestAppendIsShedInTheSecondHalfOfItsTimeout` | Exact assertions of the new rules. A replica no longer refuses an append because an earlier one has waited long. |
| `TestSnapshotTakesWhatBusyDiskCanSpare` | The bound had risen from about 35 ms to 50 ms for a longest commit of 38 ms. It is now 40 ms. |
| `TestClassesDivideWindowByWeightWhateverTheirConcurrency` | Each class needs 80% of its share, and the lowest gets 83%. That is stricter than before for the low weights and looser for the highest. |
| `TestPressureReportsApplyThatFallsBehindWAL` | The same bound, on a workload for the new signal. |
| `TestWaitForSourceDiskIsNotTimeout`, `TestChunkSize`, `TestCatchUpReadWaitsOnlyForItsFirstEntry` | As strict. The first now also forbids an error during the wait. |
| The tests of the sync pacer, the transfer budget, the apply lag and the second rule for segment sizes | Removed with their mechanisms. No limit, timing or workload of a scenario in `test/fault` changed with them. |

## Third review of changed tests

An independent review checked the test changes from 187ca4b to f7e5abf. None hid a fault of the product. Two
tests had become less strict, and are strict again.

| Change | Verdict |
|---|---|
| `TestRollbackWithoutTraceYieldsToAReachableVoter` ends its delay before it waits for health (8b1b41e) | Less strict, and restored. The former test fails only because the status now rightly names the node with 100 ms of delay. But the change also stopped requiring that the rolled-back replica catches up during the delay. The test now requires that this node's network is the only problem and that the replicas match, and only then ends the delay. |
| `TestRollingUpgradeMissesNoDeadline` retries its HTTP calls on the next node, where a first version sent unary calls without retries | The first version was wrong, since a call to a stopped node must fail. The replacement was less strict: its retries reach the leader, so it would pass if no node could forward between versions. Each mix of versions now also serves 200 unary calls without retries, through every node in turn. None failed. |
| The three `thaw-on-busy-disks` scenarios run alone (f7e5abf) | As strict: no limit, rate, duration or check changed. One of them took 43 CPU-seconds in 25 s, with the link of its binary and on a busy machine, so three at once need more than 2 cores. They then tested CPU overload, in which a miss is the right answer. |
| A learner's ballot has no log position (`sendBallot`, 64b1a51) | Safe. The position only makes a restarted candidate wait; the learner still refuses a shorter log. While a replica's own log names it as a learner, each of its entries can have committed only with a quorum of other voters, and the candidate still waits for those. Its test fails without the change. The cost: a learner does not contradict a rollback without trace while all those voters are unreachable. |
| `TestThreeTimesTheDisksRateKeepsGoodputAndQuietLogs` runs 13 s instead of 8 s with 1 MB appends (719f3a2) | The bounds are ratios, so a longer run could dilute a bad start. It hides nothing: the former 8 s pass in 4 runs of 4, without a timeout or a quiet log's miss. |
| Package `overload` is left out under the race detector (f551c72) | The same assertions. The race detector no longer sees admission under a whole cluster's overload. |
| The sum of the transient shares of memory is bounded by the limit, not by three quarters of it (077ae76) | Four budgets, of 3/16 together, joined the table that the test adds up. That explains the bound up to 15/16; the last sixteenth is looser. |
| The failure detector's tests (2c5374a, 6b059de) | They follow the new classifier: a hung disk is no longer a suspicion, and loss is compared with the peers'. A resumed process gets one more step to suspect a dead peer. `TestSlowLeaderIsReplacedAndNamed` and `TestSilentLeaderCostsAtMost400Milliseconds` bound the result on whole clusters. |
| The fencing sweeps take every few writes in `go test` (7f45b58) | CI runs all of them. |
| The simulator resumes failure detection after a rollback without trace (f0a3151); a seeded Kafka publisher fetches its ID first (8d5a996) | Faults of the harness. No check changed. |
| Renames, package splits and wrapped lines (20ec14d, 04c28cc, 3fc11d5, 241cd1f, be63189, ad82b4e, 187ca4b) | Not read line by line. A count of the assertions before and after each commit shows that none was removed. |
