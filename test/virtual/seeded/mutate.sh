#!/usr/bin/env bash
# Reverts one protection at a time, and fails unless a seed of whole clusters then fails. Each mutation names the
# actions that its seeds use; ALL_ACTIONS=1 uses the default mix instead, which needs more seeds.
# Usage: [SEEDS=COUNT] [JOBS=COUNT] [DRY_RUN=1] [ALL_ACTIONS=1] mutate.sh [NAME_PATTERN]
set -euo pipefail
cd "$(dirname "$0")/../../.."

source_directory=internal
source test/mutation.sh
# A run stops at its first failing seed. The rarest mutation fails about one seed in twenty.
seed_count=${SEEDS:-250}
first_upgrade_seed=1000000
is_dry_run || go test -c -o "$work_directory/original.test" ./test/virtual/seeded

# run_mutation NAME DIRECTORY ACTIONS [FIRST_SEED] prints a table row, and creates DIRECTORY/detected if a seed fails.
run_mutation() {
	local name=$1 directory=$2 actions=$3 first_seed=${4:-1} seed check
	[[ -z ${ALL_ACTIONS:-} ]] || actions=
	go test -c -vet=off -overlay "$directory/overlay.json" -o "$directory" ./test/virtual/seeded
	GOMAXPROCS=1 "$directory/seeded.test" -test.failfast -first-seed "$first_seed" -seeds "$seed_count" -actions "$actions" \
		>"$directory/output" 2>&1 || true
	rm "$directory/seeded.test"
	seed=$(sed -nE '/--- FAIL: TestSeeds\/seed=/{s/.*seed=([0-9]+).*/\1/p;q;}' "$directory/output")
	check=$(sed -nE '/Messages:/{s/.*Messages:[[:space:]]*//;s/ period=.*//;p;q;}' "$directory/output")
	if [[ -n $seed ]] && ! "$work_directory/original.test" -first-seed "$seed" -seeds 1 -actions "$actions" >&2; then
		echo "| $name | seed $seed fails without the mutation too | |"
		return
	fi
	echo "| $name | ${seed:-missed} | $check |"
	if [[ -n $seed ]]; then
		touch "$directory/detected"
	else
		# The output distinguishes seeds that passed from a process that panicked or was killed.
		tail -n 20 "$directory/output" >&2
	fi
}

check_mutation 'damaged last write leaves the vote free' node/replicas.go 'config.VoteFloor =' '_ =' damage-holder
check_mutation 'removed WAL file goes unnoticed' storage/wal/tail.go \
	'if end.isBefore(marker.requiredEnd) {' 'if false {' damage-holder
check_mutation 'restore in place goes unnoticed' storage/datadir/rollback.go \
	'd.examineFiles(diskID)' 'RollbackCheck{}' damage-holder
check_mutation 'deletion ignores a cut-off majority' control/catalog/deletion.go \
	'(stoppedNodes map[ids.NodeID]bool) bool {' '(stoppedNodes map[ids.NodeID]bool) bool { return false' recreate-log
check_mutation 'recreated log uses offsets again' control/catalog/delta.go \
	's.recordDeletion(s.Log(id), delta)' '' recreate-log
check_mutation 'recovery deletes the former majority' control/reconciler/archive.go \
	'r.Node.ArchiveReplicas(origins)' 'nil' force-recovery
check_mutation 'replaced catalog history goes on' control/cluster/history.go \
	'if err != nil || term == 0 {' 'if true {' force-recovery
# The producer's sequence also stops the client's late updates, so both protections are reverted.
check_mutation 'late cursor update is applied' node/shard/cursors.go \
	'nextToken, err := s.cursorFence' 'update.FencingToken, update.Producer = nil, nil; nextToken, err := s.cursorFence' late-requests
# The server and the log's leader each refuse a late keyed append by its send time, so both protections are reverted.
check_mutation 'late append is proposed' server/log_service.go \
	'if request.SendTime != nil {' 'request.SendTime = nil; if request.SendTime != nil {' late-requests
check_mutation 'restarted node trusts its old tokens' server/security/revocation.go \
	'g.source.RefreshCatalog(context.WithoutCancel(ctx))' '' revoke-token
check_mutation 'token is checked only on arrival' server/security/revocation.go \
	'case c.token == nil:' 'case true:' revoke-token
check_mutation 'leader stays on a hung disk' core/replica/leadership.go 'isEligible = r.canReplaceDegraded' 'return' lasting-fault
check_mutation 'status ignores full disks' server/admin/diagnosis.go \
	'host.GetDiskFreeBytes() >= health.ReservedDiskBytes &&' 'health.ReservedDiskBytes > 0 &&' 'fill-disks|check-progress'
check_mutation 'status needs a spare replica' server/admin/log_view.go \
	'}) < v.getQuorumSize() {' '}) <= v.getQuorumSize() && v.getQuorumSize() > 1 {' lasting-fault
check_mutation 'restore deletes a moved replica' control/reconciler/moves.go \
	'if !r.Node.IsRollbackPossible() {' 'if r.isMoveDeferred = false; true {' restore-changed-cluster
check_mutation 'forced deletion leaves no archive' control/reconciler/archive.go \
	'tombstone != nil {' 'tombstone != nil && false {' force-deletion
check_mutation 'retention removes young records' core/sequencer/retention.go \
	'>= r.MaxAge' '>= r.MaxAge*9/10' 'change-retention|check-progress'
check_mutation 'retention keeps too few bytes' core/sequencer/retention.go \
	'>= r.MaxBytes' '>= r.MaxBytes*3/4' 'change-retention|check-progress'
check_mutation 'lookup omits the newest record' storage/engine/query.go \
	'Until: q.Until, MaxRecords' 'Until: q.Until - 1, MaxRecords' heal
check_mutation 'removed retention stays in force' core/sequencer/settings.go 's.settings = settings' \
	'settings.Retention = cmp.Or(settings.Retention, s.settings.Retention); s.settings = settings' 'change-retention|check-progress'
check_mutation 'log time follows the wall clock' core/replica/admission.go \
	'r.host.WallClock(), now,' 'r.host.WallClock(), now+time.Duration(r.host.WallClock()-time.Now().UnixNano()),' \
	'step-clock|change-retention|check-progress'
check_mutation 'WAL ignores a failed fsync' storage/wal/writer.go \
	'err := w.active.file.Sync()' '_ = w.active.file.Sync(); var err error' fail-disk-operations
check_mutation 'recovered log uses offsets again' control/catalog/used_offsets.go \
	'return skipOffsets(max(recovery.Offset, log.MinOffset()), recovery.Nonce)' 'return 0' force-recovery
check_mutation 'entry omits the match of a key file' core/sequencer/key_search.go 'if search.Match != (Key{}) {' 'if false {' repeat-keys
check_mutation 'leader searches key files with a gap' storage/keyindex/lookup.go \
	'return nil, 0, newCoverageError(files, required, searchedEnd)' 'searchedEnd = required.End' repeat-keys
check_mutation 'key files expire before their window' core/sequencer/key_files.go \
	'files.marks[0].creationSeconds < s.computeMinKeySeconds()' 'files.marks[0].creationSeconds < int64(s.logTime/time.Second)-8' repeat-keys
check_mutation 'missing key file is not fetched' node/keyfiles/fill.go 'return l.importFiles(ctx, fetch)' 'return nil' repeat-keys
check_mutation 'forced recovery drops the key files' node/keyfiles/recovery.go \
	'iosched.Snapshot, endOffset)' 'iosched.Snapshot, 0)' repeat-keys
check_mutation 'recent keys hold their records for the window' core/replica/replica.go 'r.fileKeys(now)' '' repeat-keys
check_mutation 'requested trim removes another record' node/shard/trim.go 'EncodeTrim(offset)' 'EncodeTrim(offset + 1)' trim-log
# A node with a backup also holds a dropped store until the voters have its records, so both protections are reverted.
add_edit storage/engine/held.go 'shouldHold == nil ||' 'true ||'
check_mutation 'holder is deleted before its release' control/catalog/state.go \
	'log.ReplicaOn(replica.Node()) != replica' '!slices.Contains(log.Voters, replica)' lend-replica
check_mutation 'damaged replica is dropped while a voter lacks its records' control/controller/renewal.go \
	' && l.isRedundant(replica)' '' damage-recent-record
check_mutation 'upgrade entry precedes the cluster version' core/replica/settings.go \
	'(r.host.ClusterVersion() >= ids.ClusterVersion4 && !r.settings.IsFromVersion3)' 'ids.ClusterVersion4 > 0' heal $first_upgrade_seed
check_mutation 'conversion precedes the checkpoint' storage/engine/convert.go \
	'!durable.Sequencer.IsUpgraded()' 'durable.Sequencer == nil' heal $first_upgrade_seed
check_mutation 'unmasked store gets a manifest' storage/store/manifest_file.go \
	'return s.firstOffset > s.recordedFirstOffset &&' 'return s.manifestEnd.Byte == 0 || s.firstOffset > s.recordedFirstOffset &&' \
	heal $first_upgrade_seed
check_mutation 'no store is converted' storage/engine/convert.go 'v == nil || !v.isUpgraded' 'true' heal $first_upgrade_seed
check_mutation 'eviction becomes a trim' storage/engine/eviction.go \
	'l.state.AdvanceStart(start)' 'l.state.AdvanceStart(start); l.state.TrimmedOffset = start.Offset' lose-object
check_mutation 'eviction reads no object' backup/eviction.go 'err = s.secureRange(ctx, local, locations, extent)' '' lose-object
check_mutation 'new history forgets the former objects' core/sequencer/history.go \
	's.selectLongestUploads()' 'UploadedHistory{}' force-recovery
# The join of split segments would repair this mutation.
add_edit storage/engine/maintenance.go 'log.needsMaintenance = true' 'return'
check_mutation 'segment ends at a local size' storage/store/write.go \
	'next.isVersion1() && !active.hasKeptBytes() &&' \
	'!active.hasKeptBytes() && active.buffer.end >= 4096<<(s.directory.options.SegmentBytes%3) ||' heal $first_upgrade_seed

report_mutations "| Reverted protection | Lowest failing seed of $seed_count | Failed check |"
