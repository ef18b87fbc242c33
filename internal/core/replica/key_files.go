package replica

// This file moves recent idempotency keys to key files. The leader proposes the end of the next file, each replica writes it and
// reports its coverage, and the leader raises the floor of the recent keys once a majority has the file (H1).

import (
	"math"
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/core/budget"
	"github.com/saltmarsh/weir/internal/core/credit"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

const (
	// filingThreshold is the part of a node's free key memory at which a log files its keys. The largest holders thus file first.
	filingThreshold budget.Threshold = 1.0 / 64
	// filingCheckInterval spaces a busy leader's checks for that.
	filingCheckInterval = 25 * time.Millisecond
	// minFileInterval spaces a log's files unless memory is short. Each costs every replica two syncs, which delay those of its WAL.
	minFileInterval = 5 * time.Second
	// minorityFileWait is how long a leader waits for the files of the members beyond a majority, unless memory is short.
	minorityFileWait = time.Second
)

// KeyFiles is a replica's access to its key files. No method may block or call back into the replica.
type KeyFiles interface {
	// Update tells which files the replica needs. The host gets those that are missing, and calls OnKeyFilesChanged. file may be nil.
	Update(state KeyFileState, file *KeyFile)
	// GetCoverage compares the files with the last Update.
	GetCoverage() KeyCoverage
	// ProveAbsent reports whether memory shows that no key with hash is in [start, searchedEnd), where searchedEnd is at least end.
	ProveAbsent(start, end uint64, hash sequencer.KeyHash) (searchedEnd uint64, isAbsent bool)
	// Search looks for hashes from start to at least end, and answers with exactly one OnKeysSearched. It may keep hashes.
	Search(start, end uint64, hashes []sequencer.KeyHash)
}

// KeyFileState is what a sequencer state requires of the key files.
type KeyFileState struct {
	// Nonce, Floor and End are sequencer.State's KeyFileNonce, KeyFloor and KeyFileEnd.
	Nonce, Floor, End uint64
	Window            time.Duration
	// HistoryNonce identifies the log's key objects.
	HistoryNonce uint64
	// Term is that of the replica, and identifies the log's history to peers.
	Term     uint64
	IsLeader bool
	// IsDeferred means that the replica is expected to be removed, and needs no resident filters; see HistoryPolicy.
	IsDeferred bool
}

// KeyCoverage describes the key files that a replica has.
type KeyCoverage struct {
	// End is the offset up to which durable files without known damage cover the log from KeyFileState.Floor on.
	End uint64
	// QueuedEnd also counts the files that wait for their write.
	QueuedEnd uint64
}

// KeyFile has all live keys of the offsets [Start, End), in offset order.
type KeyFile struct {
	Start, End uint64
	Keys       []sequencer.Key
}

type keyFileState struct {
	// host is nil if the replica keeps all keys in memory.
	host KeyFiles
	// published is the last argument of KeyFiles.Update.
	published KeyFileState
	coverage  KeyCoverage
	// checkTime is the earliest time of a leader's next check, and fileTime is when published.End last rose.
	checkTime, fileTime time.Duration
	// searchTime is the earliest time of the next KeyFiles.Search, or NoDeadline while one runs.
	searchTime time.Duration
	// passTime is the earliest time of the next admitBehindKeySearch.
	passTime time.Duration
}

// GetKeyFileState returns what the sequenced entries require of the key files.
func (r *Replica) GetKeyFileState() KeyFileState {
	return KeyFileState{
		Nonce: r.state.KeyFileNonce(), Floor: r.state.KeyFloor(), End: r.state.KeyFileEnd(), Window: r.state.Settings().KeyWindow,
		HistoryNonce: r.state.HistoryNonce(), Term: r.core.Term(), IsLeader: r.isLeader(), IsDeferred: r.defersHistory(),
	}
}

// HasPublishedKeyFiles reports whether KeyFiles.Update has had the result of GetKeyFileState, unless that requires no file.
func (r *Replica) HasPublishedKeyFiles() bool {
	state, published := r.GetKeyFileState(), r.keyFiles.published
	return state.Nonce == 0 || (state.Nonce == published.Nonce && state.Floor == published.Floor && state.End == published.End)
}

// updateKeyFiles must follow each control entry, because the next one may drop the keys that this one asks to file.
func (r *Replica) updateKeyFiles() {
	k := &r.keyFiles
	if r.state.KeyFileNonce() == 0 || k.host == nil || r.state.IsRestoringKeys() {
		return
	}
	state := r.GetKeyFileState()
	if state == k.published {
		return
	}
	var file *KeyFile
	if start := r.state.RecentKeyFloor(); state.End > max(start, k.published.End) {
		file = &KeyFile{Start: start, End: state.End, Keys: r.state.ListKeysToFile()}
		k.fileTime = r.host.Now()
	}
	k.published = state
	k.host.Update(state, file)
	r.OnKeyFilesChanged()
}

// OnKeyFilesChanged reports that KeyFiles.GetCoverage may have a new result, whose End can be lower.
func (r *Replica) OnKeyFilesChanged() {
	k := &r.keyFiles
	if coverage := k.host.GetCoverage(); coverage != k.coverage {
		k.coverage = coverage
		r.core.ReportStatus()
		r.needsCoreFlush = true
	}
}

// getRequiredKeyEnd returns the offset below which the next entry may find its key only in files, or 0 if no such key is live.
func (r *Replica) getRequiredKeyEnd() uint64 {
	if end := max(r.state.RecentKeyFloor(), r.maintenance.proposedKeyFloor); end > r.state.KeyFloor() {
		return end
	}
	return 0
}

// lacksKeyFiles reports whether the replica may have to get a live key from elsewhere. A pending write does not count.
func (r *Replica) lacksKeyFiles() bool {
	return r.state.HasFiledKeys() && r.keyFiles.coverage.QueuedEnd < r.state.RecentKeyFloor()
}

// computeRequiredKeyFileEnd is raft.LocalStatus.RequiredKeyFileEnd. A follower's own report may precede its sequencing of a floor.
func (r *Replica) computeRequiredKeyFileEnd() uint64 {
	if r.state.KeyFileNonce() != 0 && r.sequencedIndex < r.core.CommitIndex() {
		return math.MaxUint64
	}
	return r.getRequiredKeyEnd()
}

// fileKeys proposes a leader's next CommandFileKeys, if one is due.
func (r *Replica) fileKeys(now time.Duration) {
	k := &r.keyFiles
	fileEnd := r.state.KeyFileEnd()
	isWriting := fileEnd > r.state.RecentKeyFloor()
	if (r.state.KeyCount() == 0 && !isWriting) || k.host == nil || r.account.IsExempt() ||
		r.sequencedIndex < max(r.maintenance.proposedIndex, r.core.CommitIndex()) || !r.core.HasCommittedInTerm() {
		return
	}
	if now < k.checkTime {
		if isWriting {
			r.scheduleTick(k.checkTime)
		}
		return
	}
	k.checkTime = now + filingCheckInterval
	if !r.state.HasHistory(r.core.Term()) || r.state.IsRestoringKeys() {
		return
	}
	needsMemory := r.needsKeyMemory()
	if isWriting && !r.canRaiseKeyFloor(now, needsMemory) {
		return
	}
	nextEnd := fileEnd
	if needsMemory || (r.state.IsKeyFileDue(r.host.GetFirstStoredOffset()) && r.isDue(now, k.fileTime+minFileInterval)) {
		nextEnd = r.state.FindNextKeyFileEnd()
	}
	if (isWriting || nextEnd > fileEnd) && r.proposeControl(now, sequencer.EncodeFileKeys(fileEnd, nextEnd)) {
		r.maintenance.proposedKeyFloor = fileEnd
	}
}

// needsKeyMemory reports whether the keys that no file is planned for exceed filingThreshold on a member's node.
func (r *Replica) needsKeyMemory() bool {
	unfiledBytes := int64(r.state.CountUnfiledKeys()) * sequencer.KeyMemoryBytes
	for room := range r.iterateRooms(credit.Keys) {
		if room != (credit.Room{}) && unfiledBytes > filingThreshold.ComputeLimit(room.FreeBytes) {
			return true
		}
	}
	return false
}

// canRaiseKeyFloor reports whether the leader and a majority of the voters have key files up to KeyFileEnd.
func (r *Replica) canRaiseKeyFloor(now time.Duration, needsMemory bool) bool {
	fileEnd := r.state.KeyFileEnd()
	followers := r.getFollowers()
	configuration, _ := r.core.Configuration()
	hasFiles := func(id ids.ReplicaID) bool {
		return id == r.id || slices.ContainsFunc(followers, func(f raft.FollowerStatus) bool { return f.ID == id && f.KeyFileEnd >= fileEnd })
	}
	if r.keyFiles.coverage.End < fileEnd || !configuration.HasQuorum(hasFiles) {
		return false
	}
	// The others have the keys only in a queue, and would count as incomplete until their write ends.
	isAwaited := func(f raft.FollowerStatus) bool {
		return f.Reachable && f.State == raft.FollowerReplicating && f.KeyFileEnd < fileEnd
	}
	return needsMemory || !slices.ContainsFunc(followers, isAwaited) || r.isDue(now, r.keyFiles.fileTime+minorityFileWait)
}
