package engine

// This file keeps a log's new frames in memory until their upload. A follower does too, because it may be elected before that.
// See journal/backup-lag.md.

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// keptChunkOverheadBytes is an element of keptFrames.chunks, in a slice that is half full.
const keptChunkOverheadBytes = 256

// UploadRequester is told when the kept frames need an upload. Its methods must not block.
type UploadRequester interface {
	// RequestUpload means that a quarter of the leaders' memory is new, which leaves the rest for what arrives meanwhile.
	RequestUpload()
	// ReportElection means that a new leader may have frames which have waited for its predecessor already.
	ReportElection()
}

// frameShare bounds the kept frames of all leaders, or of all followers.
type frameShare struct{ limitBytes, usedBytes atomic.Int64 }

func (s *frameShare) reserveBytes(sizeBytes int64) (isReserved bool) {
	if s.usedBytes.Load()+sizeBytes > s.limitBytes.Load() {
		return false
	}
	s.usedBytes.Add(sizeBytes)
	return true
}

// frameBudget bounds the keptFrames of all logs.
type frameBudget struct {
	leaders, followers frameShare
	// requester is nil before KeepFrames. addedBytes counts the leaders' chunks since the last StartUploadRound.
	requester  atomic.Pointer[UploadRequester]
	addedBytes atomic.Int64
}

// reserveBytes returns the share that has granted sizeBytes, or nil.
func (b *frameBudget) reserveBytes(sizeBytes int64, isLeading bool) *frameShare {
	requester, share := b.requester.Load(), &b.followers
	if isLeading {
		share = &b.leaders
	}
	if requester == nil || !share.reserveBytes(sizeBytes) {
		return nil
	}
	if isLeading && b.addedBytes.Add(sizeBytes) > share.limitBytes.Load()/4 {
		(*requester).RequestUpload()
	}
	return share
}

type keptChunk struct {
	store.Chunk
	share *frameShare
}

// keptFrames has the frames that the last slices of a log have written.
type keptFrames struct {
	// mutex is never held during I/O, and follows appliedLog.stateMutex.
	mutex sync.Mutex
	// budget is nil until the log has a leader, and after it is closed.
	budget    *frameBudget
	isLeading bool
	// chunks are consecutive.
	chunks []keptChunk
}

func computeKeptBytes(chunk store.Chunk) int64 {
	return int64(len(chunk.Frames)) + keptChunkOverheadBytes
}

// addChunk copies chunk. A log that finds the budget full frees all its frames. That is usually a busy one, which needs the
// fewest reads for its bytes.
func (k *keptFrames) addChunk(chunk store.Chunk) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.budget == nil {
		return
	}
	if !k.endsAt(chunk.Start) {
		k.freeChunks(len(k.chunks)) // The log has installed a snapshot.
	}
	share := k.budget.reserveBytes(computeKeptBytes(chunk), k.isLeading)
	if share == nil {
		k.freeChunks(len(k.chunks))
		return
	}
	chunk.Frames = slices.Clone(chunk.Frames)
	k.chunks = append(k.chunks, keptChunk{chunk, share})
}

func (k *keptFrames) endsAt(end store.Position) bool {
	return len(k.chunks) > 0 && k.chunks[len(k.chunks)-1].End == end
}

// findChunk returns the index of the first chunk that begins at streamByte or later, and whether it begins there.
func (k *keptFrames) findChunk(streamByte uint64) (index int, found bool) {
	return slices.BinarySearchFunc(k.chunks, streamByte, func(c keptChunk, b uint64) int { return cmp.Compare(c.Start.Byte, b) })
}

// freeChunks frees the first count chunks.
func (k *keptFrames) freeChunks(count int) {
	if count == 0 {
		return
	}
	for _, chunk := range k.chunks[:count] {
		chunk.share.usedBytes.Add(-computeKeptBytes(chunk.Chunk))
	}
	k.chunks = append([]keptChunk(nil), k.chunks[count:]...)
}

// freeBefore frees the chunks that begin before streamByte, and reports whether the next one begins there.
func (k *keptFrames) freeBefore(streamByte uint64) (hasRest bool) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	count, hasRest := k.findChunk(streamByte)
	k.freeChunks(count)
	return hasRest
}

// setRole frees all frames if budget is nil.
func (k *keptFrames) setRole(budget *frameBudget, isLeading bool) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if budget == nil || (k.isLeading && !isLeading && !k.moveChunks(&budget.followers)) {
		k.freeChunks(len(k.chunks))
	}
	k.budget, k.isLeading = budget, isLeading
}

// moveChunks charges all chunks to share, unless that is full.
func (k *keptFrames) moveChunks(share *frameShare) (isMoved bool) {
	for index := range k.chunks {
		chunk := &k.chunks[index]
		if !share.reserveBytes(computeKeptBytes(chunk.Chunk)) {
			return false
		}
		chunk.share.usedBytes.Add(-computeKeptBytes(chunk.Chunk))
		chunk.share = share
	}
	return true
}

// SetKeptFrameLimits bounds the memory of the kept frames, and returns how much is in use. The limits are 0 at first.
func (e *Engine) SetKeptFrameLimits(leaderBytes, followerBytes int64) (usedBytes int64) {
	b := &e.frameBudget
	b.leaders.limitBytes.Store(leaderBytes)
	b.followers.limitBytes.Store(followerBytes)
	return b.leaders.usedBytes.Load() + b.followers.usedBytes.Load()
}

// KeepFrames makes the logs keep their new frames.
func (e *Engine) KeepFrames(requester UploadRequester) { e.frameBudget.requester.Store(&requester) }

// StartUploadRound reports that an upload of all kept frames begins.
func (e *Engine) StartUploadRound() { e.frameBudget.addedBytes.Store(0) }

// SetLeading makes log id keep the frames that it applies from now on, in the memory of its role. It does not block.
func (e *Engine) SetLeading(id ids.LogID, isLeading bool) {
	kept := e.findKeptFrames(id)
	if kept == nil || id == ids.CatalogLog {
		return
	}
	kept.setRole(&e.frameBudget, isLeading)
	if requester := e.frameBudget.requester.Load(); requester != nil && isLeading {
		(*requester).ReportElection()
	}
}

// findKeptFrames returns nil unless log id is open.
func (e *Engine) findKeptFrames(id ids.LogID) (kept *keptFrames) {
	e.updateLog(id, func(log *appliedLog) { kept = &log.kept })
	return kept
}

// FreeKeptFrames frees those of log id before fromByte, and reports whether it has those from there on.
func (e *Engine) FreeKeptFrames(id ids.LogID, fromByte uint64) (hasRest bool) {
	kept := e.findKeptFrames(id)
	return kept != nil && kept.freeBefore(fromByte)
}

// FindKeptStart returns the position of the first kept frame of log id.
func (e *Engine) FindKeptStart(id ids.LogID) (start store.Position, found bool) {
	kept := e.findKeptFrames(id)
	if kept == nil {
		return start, false
	}
	kept.mutex.Lock()
	defer kept.mutex.Unlock()
	if len(kept.chunks) == 0 {
		return start, false
	}
	return kept.chunks[0].Start, true
}

// exportKeptFrames is Export. It returns no frames unless a kept chunk begins at from.
func (e *Engine) exportKeptFrames(id ids.LogID, from store.Position, buffer []byte) store.Chunk {
	log, err := e.getLog(id)
	if err != nil {
		return store.Chunk{}
	}
	log.stateMutex.Lock()
	defer log.stateMutex.Unlock()
	log.kept.mutex.Lock()
	defer log.kept.mutex.Unlock()
	end := log.view.Load().extent.End
	// The hash at the end shows that the chunks are of the present history.
	if !log.kept.endsAt(end) {
		return store.Chunk{}
	}
	exported := store.Chunk{Start: from, End: from, Frames: buffer[:0], SourceEnd: end.Byte}
	firstIndex, _ := log.kept.findChunk(from.Byte)
	for _, chunk := range log.kept.chunks[firstIndex:] {
		if chunk.Start != exported.End || (len(exported.Frames) > 0 && len(exported.Frames)+len(chunk.Frames) > cap(buffer)) {
			break
		}
		exported.Frames, exported.End = append(exported.Frames, chunk.Frames...), chunk.End
	}
	return exported
}
