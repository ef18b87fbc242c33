package wal

import (
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// ReadCheckpoint returns the newest durable checkpoint of log id, or nil if it has none. It blocks on disk.
func (w *WAL) ReadCheckpoint(id ids.LogID) ([]byte, error) {
	source, stored := w.acquireCheckpoint(id)
	if source == nil {
		return nil, nil
	}
	defer source.readerCount.Add(-1)
	offset := int64(stored.offset)
	start := vfs.AlignDown(offset)
	data, err := source.readRange(nil, start, vfs.AlignUp(offset+int64(stored.sizeBytes)))
	if err != nil {
		return nil, err
	}
	var r record
	err = r.decode(data[offset-start:], stored.address)
	return r.data, err
}

// acquireCheckpoint locates the checkpoint of log id, and increases the readerCount of its segment.
func (w *WAL) acquireCheckpoint(id ids.LogID) (*segment, location) {
	w.index.mutex.Lock()
	defer w.index.mutex.Unlock()
	log := w.index.logs[id]
	if log == nil || log.checkpoint == (location{}) {
		return nil, location{}
	}
	source := w.index.findSegment(log.checkpoint.sequence)
	source.readerCount.Add(1)
	return source, log.checkpoint
}
