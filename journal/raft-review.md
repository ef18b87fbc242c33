# Independent review of the consensus core and its seams

Each finding has a test that failed before its fix.

## Scope

All of `internal/raft` was read against Ongaro's dissertation: elections and persistence (chapter 3), membership
changes (4), compaction (5), read-only queries (6.4), pre-vote (9.6) and parallel leader writes (10.2.1). The
extensions were read for what they could break: credit, pause, pins, the absence of heartbeats, suspect disks and
`ForceSoleVoter`.

The simulator does not run `internal/node`, `apply`, `snapshot`, `server`, `cluster` or `client`. They were read
only for lost data, wrong answers, deadlocks and broken invariants. `wal`, `store`, `transport` and `controller`
were not reviewed.

## The dissertation's rules hold

| Rule | Why it holds |
|---|---|
| One leader per term | Votes and vote requests wait for the hard state write, so a crashed candidate cannot win a term twice. |
| Commit | A leader counts only durable copies, its own included, and only from its first entry on. |
| Asynchronous writes | A truncation lowers the index of every pending write, so a late completion confirms no replaced entry. |
| Membership | Configurations take effect on append, so an old commit index at restart does no harm. A change waits for the previous one and for the leader's first commit. |
| Snapshots from any replica | A leader counts a response only if it holds the reported index and term. |
| Reads | Round numbers are never reused within a process, and a restarted leader has a new term. |
| Transfer | It uses no lease, so a late `TimeoutNow` costs only an election. |

## Findings in the core

| | Defect | Fix | Test |
|---|---|---|---|
| 1 | After `ForceSoleVoter`, the survivor's refusal of a pre-vote told a returning majority the forced term. That majority elected a leader above it and deposed the survivor. | The high 32 bits of a term count forced recoveries. Messages of an earlier generation get no response. | `TestFormerGroupCannotDeposeForcedReplica` |
| 2 | A snapshot of the former group that arrived just after the force erased the forced configuration. | A replica refuses snapshots of an earlier generation. | `TestSnapshotOfFormerGroupDoesNotUndoForce` |
| 3 | An append that contradicted an earlier one of its term left the commit index beyond the log, where reading an entry panics. | Verified entries are never replaced. | `TestAppendCannotReplaceEntriesVerifiedInSameTerm`, `TestRandomMessagesDoNotPanic` |
| 4 | A response to a read round that was never sent confirmed later reads. | It is ignored. | `TestResponseToUnsentReadRoundConfirmsNothing` |
| 5 | One message with the highest term left a log without a leader. | A term may rise by at most 65,536 generations at once. | `TestTermNearOverflowIsIgnored` |

Findings 3 to 5 need a faulty peer. Raft does not tolerate those, but one log must not stop a whole node.

## Findings in the seams

| | Defect | Fix | Test |
|---|---|---|---|
| 6 | A directory restored from before one of its replicas was added started that replica empty, under its old ID, with a full vote. Only a witness could prevent it. The node could also end its suspicion on the strength of the restored catalog. | A suspect node fetches the newest catalog. Every replica in it is suspect, and the suspicion lasts until all have started. | `TestReplicaWithoutStateInOldCopyIsSuspect`, `TestOnlyReplicasPlacedAfterTheStartAreNew` |
| 7 | With its `wal` directory removed and no witness up, a node started empty under its old ID. | A store without a WAL is a state loss. | `TestMissingWALIsStateLoss` |
| 8 | Damage to the stored idempotency keys of one log made every start of the node fail. | It is a state loss, so the node joins again. | `TestUnreadableIdempotencyKeysAreStateLoss` |
| 9 | A read or tail from a future time returned records that were appended during the call. | The search and the empty answer use one view. | `TestReadFromFutureTimeReturnsNoConcurrentAppend` |
| 10 | A replica that was deleted before it had started left its files to its successor. After a forced recovery they can hold a longer, different history, which no snapshot source reaches. | Every deletion removes the files. | `TestReplacedReplicaLeavesNoFiles` |

The reading found nothing in the client's retry rules, the server's forwarding, or the order of installs,
checkpoints and deletions in `apply`.

## Risks that remain

These follow from reading. None has a test.

- A disk that is rolled back to a time when it held a log's only voter elects itself. Only a witness detects that.
- A unanimous election assumes that the other votes were cast after the suspect disk was restored. A candidate
  that is frozen in mid-election for the whole of a restore, with every witness down, would break that.
- `ForceSoleVoter` does not stop the former majority. If that returns, it can acknowledge appends until its nodes
  read the catalog, and those appends are then deleted.
- The fix for finding 8 replaces the whole node for one damaged log. Logs with a single replica on that node
  stay unavailable.

## What became of these risks

| Risk | Now | Test |
|---|---|---|
| The only voter | A suspect node with such a log waits for the catalog of another node in `--join`, and has lost state if the log has other voters there. A copy made while the log was moving still needs a witness. | `old-disk-of-sole-voter` |
| The frozen candidate | Only a repeated vote request can reach a process that started after the election began, and a suspect replica refuses those. A timeout would have depended on a clock, and link resets are not ordered with messages. | `TestFrozenCandidateGetsNoVoteFromDiskRestoredMeanwhile`, which failed before |
| The former majority | It remains: nodes that nobody can reach cannot be stopped. | |
| One damaged log | Only that replica stays stopped, and the controller gives it a new ID. | `damaged-keys` |
