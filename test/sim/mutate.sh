#!/usr/bin/env bash
# Breaks one safety rule at a time through "go test -overlay", and reports whether the simulator and the
# scripted tests of package raft notice. Fails if neither does. Runs one mutation on each core.
# Usage: [SEEDS=COUNT] [JOBS=COUNT] [DRY_RUN=1] mutate.sh [NAME_PATTERN]
set -euo pipefail
cd "$(dirname "$0")/../.."

source_directory=internal/core
source test/mutation.sh
# The duration is then similar on every machine.
seed_count=${SEEDS:-$((400 + 150 * job_count))}

# run_mutation NAME DIRECTORY prints a table row, and creates DIRECTORY/detected if a test fails.
run_mutation() {
	local name=$1 directory=$2 simulator scripted
	go test -c -vet=off -overlay "$directory/overlay.json" -o "$directory" ./test/sim ./internal/core/raft
	simulator=$(GOMAXPROCS=1 GOGC=400 "$directory/sim.test" -test.run TestSeeds -test.timeout 10m \
		-seeds "$seed_count" -failures 1 | sed -nE 's/.*seed=([0-9]+) time=[^ ]+ ([^:]+):.*/\1 (\2)/p' || true)
	scripted=$("$directory/raft.test" -test.failfast -test.timeout 5m 2>&1 |
		sed -nE 's/^--- FAIL: ([^ ]+).*/\1/p' || true)
	rm "$directory"/*.test
	echo "| $name | ${simulator:-missed} | ${scripted:-missed} |"
	[[ -z $simulator$scripted ]] || touch "$directory/detected"
}

# A failure without a mutation would count as the detection of every mutation.
if ! is_dry_run; then
	GOMAXPROCS=$job_count go test ./test/sim -run TestSeeds -seeds "$seed_count" >&2
	go test ./internal/core/raft >&2
fi

check_mutation 'follower acknowledges before fsync' raft/follower.go \
	'min(max(f.verified, r.commit), r.writes.durable)' 'max(f.verified, r.commit)'
check_mutation 'leader counts itself before fsync' raft/leader.go 'return r.writes.durable' 'return r.log.last'
check_mutation 'earlier term committed by count' raft/leader.go 'if index >= r.leading.firstIndex && ' 'if '
check_mutation 'restart forgets the vote' raft/raft.go 'vote: config.HardState.Vote' 'vote: 0'
check_mutation 'two votes in one term' raft/election.go 'isFree := r.vote == m.From ||' 'r.vote = 0; isFree :='
check_mutation 'vote request before fsync' raft/election.go 'if !r.writes.isStateDurable() {' 'if false {'
check_mutation 'vote before fsync' raft/election.go 'e.isVotePending && r.writes.isStateDurable()' 'e.isVotePending'
check_mutation 'vote compares log length only' raft/election.go \
	'm.position().Reaches(r.log.lastPosition())' 'm.Index >= r.log.last'
check_mutation 'append ignores the previous term' raft/follower.go 'if !r.log.contains(index, term) {' 'if index > r.log.last {'
check_mutation 'follower commits unverified entries' raft/follower.go 'min(f.leaderCommit, f.verified)' 'min(f.leaderCommit, r.log.last)'
check_mutation 'truncated entries still count as durable' raft/storage.go \
	'w.pending[i].index = min(w.pending[i].index, index)' '_ = i'
check_mutation 'persisted commit covers unwritten entries' raft/storage.go 'min(r.commit, w.written)' 'r.commit'
check_mutation 'voters change without a joint configuration' raft/configuration.go 'next.OutgoingVoters = c.Voters' '_ = c'
check_mutation 'joint commit ignores the outgoing voters' raft/configuration.go \
	'outgoing = computeMajorityValue(c.OutgoingVoters, getValue)' '_ = c'
check_mutation 'read without a quorum' raft/leader.go 'return r.findFollower(id).readRound' 'return r.reads.sent'
check_mutation 'read before the first commit' raft/leader.go 'r.reads.sent && r.HasCommittedInTerm()' 'r.reads.sent'
check_mutation 'old heartbeat response confirms a read' raft/leader.go 'max(p.readRound, m.Sequence)' 'r.reads.sent'
check_mutation 'snapshot confirms a stale leader' raft/replication.go 'r.log.contains(m.Index, m.LogTerm)' 'm.Index <= r.log.last'
check_mutation 'snapshot drops a matching suffix' raft/storage.go \
	'keepSuffix := r.log.contains(snapshot.Index, snapshot.Term)' 'keepSuffix := snapshot.Index <= r.commit'
check_mutation 'vote after a rollback counts' raft/ballots.go ':= r.isRollbackPossible || ' ':= '
check_mutation 'rollback mark ends before catch-up' raft/follower.go 'if r.log.termAt(index) == r.term {' 'if true {'
check_mutation 'candidate wins by a majority after a rollback' raft/ballots.go 'if r.isRollbackPossible {' 'if false {'
check_mutation 'repeated request is granted after a rollback' raft/election.go '!m.Flags.Has(FlagRepeated))' 'true)'
check_mutation 'any leader is followed after a rollback' raft/follower.go '(r.isRollbackPossible && !f.unanimous) || ' ''
check_mutation 'sole voter ignores the catalog after a rollback' raft/ballots.go 'len(members) == 1' 'false'
check_mutation 'floor is ignored' raft/ballots.go ' || isBelowFloor' ' || (false && isBelowFloor)'
check_mutation 'floor does not restrict the own vote' raft/ballots.go \
	'r.computeBallotFlags(r.log.lastPosition())' 'r.computeBallotFlags(r.voteFloor)'
check_mutation 'floor compares the index only' raft/ballots.go \
	'!candidate.Reaches(r.voteFloor)' 'candidate.Index < r.voteFloor.Index'
check_mutation 'floor ends with any write' raft/storage.go 'r.maybeClearVoteFloor()' 'r.voteFloor = Position{}'
check_mutation 'floor forbids a unanimous election' raft/ballots.go \
	'hasBallotWithout(id, FlagReject) }' 'hasBallotWithout(id, FlagReject|FlagUnanimousOnly) }'
check_mutation 'unanimous election ignores the learners' raft/ballots.go \
	'return !r.hasRestrictedQuorum()' 'return true || !r.hasRestrictedQuorum()'
check_mutation 'log continues after the loss of every copy' raft/ballots.go 'r.isLossAccepted ||' 'true ||'
check_mutation 'learner refuses a shorter log' raft/election.go 'if m.Flags.Has(FlagUnanimousOnly) &&' 'if false &&'
check_mutation 'learner votes for a log from before its demotion' raft/election.go \
	'm.position().Reaches(Position{Term: r.log.termAt(index), Index: index})' 'index > 0'
check_mutation 'loss of an outgoing majority is ignored' raft/ballots.go ' || hasMajority(c.OutgoingVoters, mayLackEntry)' ''
check_mutation 'leader keeps the match of a lost write' raft/replication.go 'p.match = 0' '_ = p'
check_mutation 'restarted voters decide alone' raft/raft.go 'isRestarted: true' 'isRestarted: false'
check_mutation 'restarted voters overrule a longer log' raft/ballots.go '(b.isAhead && r.c' '(false && r.c'
check_mutation 'restarted voters overrule a learner' raft/ballots.go 'return b.isCommitAhead ||' 'return false ||'
check_mutation 'stale leader counts as divergence' raft/divergence.go '!mayBeStale &&' '(true || mayBeStale) &&'
check_mutation 'divergence is not detected' raft/divergence.go '!mayBeStale &&' 'false && mayBeStale &&'
check_mutation 'follower ignores its credit' raft/follower.go '!credit.Covers(LogSize{})' 'false'
check_mutation 'credit exceeds the backlog limit' credit/account.go \
	'credit.Min(a.pool.limits.ReplicaBacklog.Subtract(a.backlog))' 'credit.Add(raft.LogSize{})'
check_mutation 'WAL released before the checkpoint' replica/apply.go 'r.core.Compact(a.checkpointIndex)' 'r.core.Compact(a.appliedIndex)'
check_mutation 'busy for a proposed append' replica/commit.go 'Code: CodeTimeout, Leader' 'Code: CodeBusy, Leader'
check_mutation 'upgrade entry before the cluster version' replica/settings.go \
	'(r.host.ClusterVersion() >= ids.ClusterVersion4 && !r.settings.IsFromVersion3)' 'ids.ClusterVersion4 > 0'
check_mutation 'outdated settings replace newer ones' sequencer/settings.go ' && proposed.Revision.IsAfter(s.Revision)' ''
check_mutation 'trim by a search with outdated settings' sequencer/trim_plan.go ' && p.isBeyondRetention(last)' ''
check_mutation 'forced recovery continues the history' replica/settings.go '!r.state.HasHistory(r.core.Term())' '!r.state.IsUpgraded()'
check_mutation 'H1: voters change whoever has the history' raft/history.go 'if next.IsJoint() && compute' 'if false && compute'
check_mutation 'H1: copies are counted at an earlier index' raft/history.go 'r.getHistoryIndex) < r.commit' 'r.getHistoryIndex)+1 < r.commit'
check_mutation 'H1: copies count without a report in the term' raft/leader.go 'epoch: 1,' 'epoch: 1, historyIndex: r.log.last + 1,'
check_mutation 'H1: holders count as voters' raft/history.go 'computeMajorityValue(next.Voters,' 'computeMajorityValue(next.OutgoingVoters,'
check_mutation 'H1: a follower with a tail counts as a copy' raft/follower.go 'flagIf(status.LacksHistory,' 'flagIf(false,'
check_mutation 'H1: a leader with a tail counts as a copy' raft/history.go ' || local.LacksHistory' ''
check_mutation 'H1: a restart forgets the missing ranges' replica/replica.go 'config.Checkpoint.LacksHistory' 'false'
check_mutation 'H2: a tail replaces acknowledged entries' replica/history.go ' || saved.Tail.CopiedEntry != last' ''
check_mutation 'H2: a suspect replica takes a tail' replica/history.go 'isRestricted := r.core.IsRollbackPossible() ||' 'isRestricted :='
check_mutation 'H2: an uncertain replica takes a tail' replica/history.go ' || r.core.VoteFloor() != (raft.Position{})' ''
check_mutation 'H2: a rollback mark ends without the history' raft/history.go 'r.isRollbackPossible && r.host.LocalStatus().LacksHistory' 'false'
check_mutation 'H2: a paused follower never learns of its commits' raft/replication.go 'r.maybeConfirmEntries(p, m)' ''
check_mutation 'entries of another term count as confirmed' raft/history.go 'r.log.contains(index, entry.Term)' 'index > 0'
check_mutation 'H3: a majority releases a holder' raft/history.go \
	'!r.configuration().hasVoter(func(id ids.ReplicaID) bool { return r.getHistoryIndex(id) <' \
	'r.configuration().HasQuorum(func(id ids.ReplicaID) bool { return r.getHistoryIndex(id) >='
check_mutation 'H3: a removal releases a holder' raft/history.go '(next.IsJoint() || !r.HasHistoryOnAllVoters())' '!next.IsJoint()'
check_mutation 'H6: an internal log takes a tail' replica/history.go 'r.settings.History.AllowsTail &&' ''
check_mutation 'H8: a tail precedes the upgrade entry' replica/history.go ' && state.IsUpgraded()' ' && state != nil'

report_mutations "| Broken rule | Simulator: lowest failing seed of $seed_count (check) | First failing scripted test |"
