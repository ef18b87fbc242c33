package restore

// This file turns the idempotency keys in frames into the ranges of key files.

import (
	"cmp"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/storage/keyindex"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// ReadFrameKeys passes all of offsets to write, with the keys in the frames that readChunk returns from position from on.
func ReadFrameKeys(offsets keyindex.Range, from store.Position, readChunk func(store.Position) (store.Chunk, error), write keyindex.KeyWriter) error {
	batch := keyBatch{start: offsets.Start, write: write}
	for from.Offset < offsets.End {
		chunk, err := readChunk(from)
		if err == nil {
			err = batch.addChunk(chunk, offsets)
		}
		if err != nil {
			return err
		}
		from = chunk.End
	}
	return batch.writeKeys(offsets.End)
}

// keyBatch divides keys that arrive in offset order into ranges of bucket.KeyBatchCount keys.
type keyBatch struct {
	start uint64
	keys  []sequencer.Key
	write keyindex.KeyWriter
}

// addChunk adds those keys of chunk that are in offsets.
func (b *keyBatch) addChunk(chunk store.Chunk, offsets keyindex.Range) (err error) {
	_, visitErr := chunk.VisitFrames(func(frame store.FrameInfo) bool {
		if !frame.HasRecords || len(frame.Annotation) == 0 {
			return true
		}
		var key sequencer.Key
		key, err = sequencer.DecodeKey(frame.Annotation)
		if err == nil && offsets.Start <= key.Offset && key.Offset < offsets.End {
			err = b.addKey(key)
		}
		return err == nil
	})
	return cmp.Or(err, visitErr)
}

func (b *keyBatch) addKey(key sequencer.Key) (err error) {
	if len(b.keys) == bucket.KeyBatchCount {
		err = b.writeKeys(key.Offset)
	}
	b.keys = append(b.keys, key)
	return err
}

// omitOffsets continues the ranges after offsets, which may be empty.
func (b *keyBatch) omitOffsets(offsets keyindex.Range) error {
	if offsets.Start >= offsets.End {
		return nil
	}
	err := b.writeKeys(offsets.Start)
	b.start = max(b.start, offsets.End)
	return err
}

func (b *keyBatch) writeKeys(end uint64) error {
	if end <= b.start {
		return nil
	}
	err := b.write(keyindex.Range{Start: b.start, End: end}, keyindex.SortKeys(b.keys))
	b.start, b.keys = end, b.keys[:0]
	return err
}
