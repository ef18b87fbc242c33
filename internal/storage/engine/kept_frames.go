package engine

// This file keeps a led log's new frames in memory until their upload. See journal/backup-lag.md.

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

// frameBudget bounds the keptFrames of all logs.
type frameBudget struct {
	limitBytes, usedBytes atomic.Int64
	// requestUpload is nil before KeepFrames. addedBytes counts the chunks since the last StartUploadRound.
	requestUpload atomic.Pointer[func()]
	addedBytes    atomic.Int64
}

// reserveBytes requests an upload once half of the limit is new, which leaves the other half for what arrives meanwhile.
func (b *frameBudget) reserveBytes(sizeBytes int64) (isReserved bool) {
	requestUpload, limitBytes := b.requestUpload.Load(), b.limitBytes.Load()
	if requestUpload == nil || b.usedBytes.Load()+sizeBytes > limitBytes {
		return false
	}
	b.usedBytes.Add(sizeBytes)
	if b.addedBytes.Add(sizeBytes) > limitBytes/2 {
		(*requestUpload)()
	}
	return true
}

// keptFrames has the frames that the last slices of a log have written.
type keptFrames struct {
	// mutex is never held during I/O, and follows appliedLog.stateMutex.
	mutex sync.Mutex
	// budget is nil unless the replica leads.
	budget *frameBudget
	// isSuspended lasts from a full budget to ResumeKeptFrames, because the upload needs a read of the disk anyway.
	isSuspended bool
	// chunks are consecutive.
	chunks []store.Chunk
}

func computeKeptBytes(chunk store.Chunk) int64 {
	return int64(len(chunk.Frames)) + keptChunkOverheadBytes
}

// addChunk copies chunk. A log that finds the budget full frees all its frames. That is usually a busy one, which needs the
// fewest reads for its bytes.
func (k *keptFrames) addChunk(chunk store.Chunk) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.budget == nil || k.isSuspended {
		return
	}
	if !k.endsAt(chunk.Start) {
		k.freeChunks(len(k.chunks)) // The log has installed a snapshot.
	}
	if !k.budget.reserveBytes(computeKeptBytes(chunk)) {
		k.freeChunks(len(k.chunks))
		k.isSuspended = true
		return
	}
	chunk.Frames = slices.Clone(chunk.Frames)
	k.chunks = append(k.chunks, chunk)
}

func (k *keptFrames) endsAt(end store.Position) bool {
	return len(k.chunks) > 0 && k.chunks[len(k.chunks)-1].End == end
}

// findChunk returns the index of the first chunk that begins at streamByte or later, and whether it begins there.
func (k *keptFrames) findChunk(streamByte uint64) (index int, found bool) {
	return slices.BinarySearchFunc(k.chunks, streamByte, func(c store.Chunk, b uint64) int { return cmp.Compare(c.Start.Byte, b) })
}

// freeChunks frees the first count chunks.
func (k *keptFrames) freeChunks(count int) {
	if count == 0 {
		return
	}
	var freedBytes int64
	for _, chunk := range k.chunks[:count] {
		freedBytes += computeKeptBytes(chunk)
	}
	k.budget.usedBytes.Add(-freedBytes)
	k.chunks = append([]store.Chunk(nil), k.chunks[count:]...)
}

// setBudget frees all frames if budget is nil.
func (k *keptFrames) setBudget(budget *frameBudget) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if budget == nil {
		k.freeChunks(len(k.chunks))
	}
	k.budget, k.isSuspended = budget, false
}

// SetKeptFrameLimit bounds the memory of the kept frames, and returns how much is in use. The limit is 0 at first.
func (e *Engine) SetKeptFrameLimit(limitBytes int64) (usedBytes int64) {
	e.frameBudget.limitBytes.Store(limitBytes)
	return e.frameBudget.usedBytes.Load()
}

// KeepFrames makes the led logs keep their new frames. Apply calls requestUpload, which must not block, when they need an upload.
func (e *Engine) KeepFrames(requestUpload func()) { e.frameBudget.requestUpload.Store(&requestUpload) }

// StartUploadRound reports that an upload of all kept frames begins.
func (e *Engine) StartUploadRound() { e.frameBudget.addedBytes.Store(0) }

// SetLeading makes log id keep the frames that it applies from now on, or frees them. It does not block.
func (e *Engine) SetLeading(id ids.LogID, isLeading bool) {
	var budget *frameBudget
	if isLeading && id != ids.CatalogLog {
		budget = &e.frameBudget
	}
	if kept := e.findKeptFrames(id); kept != nil {
		kept.setBudget(budget)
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
	if kept == nil {
		return false
	}
	kept.mutex.Lock()
	defer kept.mutex.Unlock()
	count, hasRest := kept.findChunk(fromByte)
	kept.freeChunks(count)
	return hasRest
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

// ResumeKeptFrames makes log id keep its next frames again, if it has found the budget full.
func (e *Engine) ResumeKeptFrames(id ids.LogID) {
	if kept := e.findKeptFrames(id); kept != nil {
		kept.mutex.Lock()
		defer kept.mutex.Unlock()
		kept.isSuspended = false
	}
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
