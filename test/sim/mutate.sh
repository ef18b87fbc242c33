#!/usr/bin/env bash
# Breaks one safety rule at a time through "go test -overlay", and reports whether the simulator and the
# scripted tests of package raft notice. Fails if neither does. Usage: mutate.sh [NAME_PATTERN]
set -euo pipefail
cd "$(dirname "$0")/../.."

name_pattern=${1:-.}
seed_count=${SEEDS:-20000}
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
exit_status=0

# check_mutation NAME FILE ORIGINAL REPLACEMENT
check_mutation() {
	local name=$1 file=internal/core/$2 original=$3 replacement=$4 source simulator scripted
	[[ $name =~ $name_pattern ]] || return 0
	source=$(<"$file")
	printf '%s\n' "${source/"$original"/"$replacement"}" >"$work_directory/mutant.go"
	printf '{"Replace": {"%s": "%s"}}' "$PWD/$file" "$work_directory/mutant.go" >"$work_directory/overlay.json"
	local overlay=-overlay=$work_directory/overlay.json
	if [[ $source != *"$original"* ]] || ! go build "$overlay" ./test/sim; then
		echo "mutation \"$name\" no longer applies to $file" >&2
		exit_status=1
		return
	fi
	simulator=$(go test "$overlay" -vet=off ./test/sim -run TestSeeds -seeds "$seed_count" |
		sed -nE 's/.*seed=([0-9]+) time=[^ ]+ ([^:]+):.*/\1 (\2)/p' | sort -n | sed -n 1p || true)
	scripted=$(go test "$overlay" -vet=off ./internal/core/raft | sed -nE 's/^--- FAIL: ([^ ]+).*/\1/p' | sed -n 1p || true)
	echo "| $name | ${simulator:-missed} | ${scripted:-missed} |"
	[[ -n $simulator$scripted ]] || exit_status=1
}

echo '| Broken rule | Simulator: lowest failing seed (check) | First failing scripted test |'
echo '|---|---|---|'
check_mutation 'follower acknowledges before fsync' raft/follower.go \
	'min(max(f.verified, r.commit), r.writes.durable)' 'max(f.verified, r.commit)'
check_mutation 'leader counts itself before fsync' raft/leader.go 'return r.writes.durable' 'return r.log.last'
check_mutation 'earlier term committed by count' raft/leader.go 'if index >= r.leading.firstIndex && ' 'if '
check_mutation 'restart forgets the vote' raft/raft.go 'vote: config.HardState.Vote' 'vote: 0'
check_mutation 'two votes in one term' raft/election.go 'isFree := r.vote == m.From ||' 'r.vote = 0; isFree :='
check_mutation 'vote request before fsync' raft/election.go 'e.expiry != never || !r.writes.isStateDurable()' 'e.expiry != never'
check_mutation 'vote before fsync' raft/election.go 'e.owesVote && r.writes.isStateDurable()' 'e.owesVote'
check_mutation 'vote compares log length only' raft/election.go \
	'm.LogTerm > r.log.lastTerm() || m.LogTerm == r.log.lastTerm() && m.Index' 'm.Index'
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
check_mutation 'suspect vote counts' raft/election.go 'FlagReject|FlagUnanimousOnly' 'FlagReject'
check_mutation 'suspicion ends before catch-up' raft/follower.go 'if r.log.termAt(index) == r.term {' 'if true {'
check_mutation 'follower ignores its credit' raft/follower.go '!credit.Covers(Credit{})' 'false'
check_mutation 'credit exceeds the backlog limit' flow/account.go \
	'credit.Min(a.pool.limits.ReplicaBacklog.Subtract(a.backlog))' 'credit.Add(Amount{})'
check_mutation 'WAL released before the checkpoint' replica/apply.go 'r.core.Compact(a.checkpointIndex)' 'r.core.Compact(a.appliedIndex)'
check_mutation 'busy for a proposed append' replica/commit.go 'Code: CodeTimeout' 'Code: CodeBusy'
exit $exit_status
