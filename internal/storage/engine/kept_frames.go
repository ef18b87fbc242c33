package engine

// This file keeps a log's new frames in memory until their upload. See journal/backup-lag.md.

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// keptChunkOverheadBytes is an element of keptFrames.chunks, in a slice that is half full.
const keptChunkOverheadBytes = 256

// frameBudget bounds the keptFrames of all logs.
type frameBudget struct{ limitBytes, usedBytes atomic.Int64 }

// keptFrames has the frames that the last slices of a log have written.
type keptFrames struct {
	// budget is nil while the log keeps no frames.
	budget *frameBudget
	// chunks are consecutive.
	chunks []store.Chunk
}

func computeKeptBytes(chunk store.Chunk) int64 {
	return int64(len(chunk.Frames)) + keptChunkOverheadBytes
}

// addChunk copies chunk. A log that finds the budget full frees all its frames. That is usually a busy one, which needs the
// fewest reads for its bytes.
func (k *keptFrames) addChunk(chunk store.Chunk) {
	if k.budget == nil {
		return
	}
	if !k.endsAt(chunk.Start) {
		k.freeChunks(len(k.chunks)) // The log has installed a snapshot.
	}
	if k.budget.usedBytes.Load()+computeKeptBytes(chunk) > k.budget.limitBytes.Load() {
		k.reset()
		return
	}
	k.budget.usedBytes.Add(computeKeptBytes(chunk))
	chunk.Frames = slices.Clone(chunk.Frames)
	k.chunks = append(k.chunks, chunk)
}

func (k *keptFrames) endsAt(end store.Position) bool {
	return len(k.chunks) > 0 && k.chunks[len(k.chunks)-1].End == end
}

// findChunk returns the index of the first chunk that begins at streamByte or later.
func (k *keptFrames) findChunk(streamByte uint64) int {
	index, _ := slices.BinarySearchFunc(k.chunks, streamByte, func(c store.Chunk, b uint64) int { return cmp.Compare(c.Start.Byte, b) })
	return index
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

func (k *keptFrames) reset() {
	k.freeChunks(len(k.chunks))
	k.budget = nil
}

// SetKeptFrameLimit bounds the memory of KeepFrames, and returns how much is in use. The limit is 0 at first.
func (e *Engine) SetKeptFrameLimit(limitBytes int64) (usedBytes int64) {
	e.frameBudget.limitBytes.Store(limitBytes)
	return e.frameBudget.usedBytes.Load()
}

// KeepFrames makes log id keep the frames that it applies from now on, until the budget is full. It frees those before fromByte.
func (e *Engine) KeepFrames(id ids.LogID, fromByte uint64) {
	e.lockKeptFrames(id, func(log *appliedLog) {
		log.kept.freeChunks(log.kept.findChunk(fromByte))
		log.kept.budget = &e.frameBudget
	})
}

// ReleaseFrames undoes KeepFrames.
func (e *Engine) ReleaseFrames(id ids.LogID) {
	e.lockKeptFrames(id, func(log *appliedLog) { log.kept.reset() })
}

// lockKeptFrames calls use under the stateMutex of log id, unless that is closed.
func (e *Engine) lockKeptFrames(id ids.LogID, use func(*appliedLog)) {
	if log, err := e.getLog(id); err == nil {
		log.stateMutex.Lock()
		defer log.stateMutex.Unlock()
		use(log)
	}
}

// exportKeptFrames is Export. It returns no frames unless a kept chunk begins at from.
func (e *Engine) exportKeptFrames(id ids.LogID, from store.Position, buffer []byte) (exported store.Chunk) {
	e.lockKeptFrames(id, func(log *appliedLog) {
		end := log.view.Load().extent.End
		// The hash at the end shows that the chunks are of the present history.
		if !log.kept.endsAt(end) {
			return
		}
		exported = store.Chunk{Start: from, End: from, Frames: buffer[:0], SourceEnd: end.Byte}
		for _, chunk := range log.kept.chunks[log.kept.findChunk(from.Byte):] {
			if chunk.Start != exported.End || (len(exported.Frames) > 0 && len(exported.Frames)+len(chunk.Frames) > cap(buffer)) {
				break
			}
			exported.Frames, exported.End = append(exported.Frames, chunk.Frames...), chunk.End
		}
	})
	return exported
}
