package bucket

// This file has the key objects. One upload is all live idempotency keys of a range of offsets, in hash order, and takes one object for
// each part of that sequence. The content is the keys as sequencer.AppendKey encodes them, and keyContentVersion as a u32.

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/keyindex"
	"github.com/saltmarsh/weir/internal/storage/objectstore"
	"github.com/saltmarsh/weir/internal/storage/objectstore/envelope"
)

const (
	keyContentVersion = 1
	keyTrailerBytes   = 4
	// keyFormat has the log, the history, the offsets, a random number for the upload, the part's index, its number of keys, and whether
	// it is the last.
	keyFormat = "%016x/%08x_%016x_%016x_%016x_%08x_%08x_%08x_%t"
	// KeyBatchCount is the most keys that a reader sorts at once, and the most in one object.
	KeyBatchCount = 1 << 17
)

// KeyObject is one part of an upload of keys.
type KeyObject struct {
	Name      string
	StoreTime time.Time
	Log       ids.LogID
	History   History
	Offsets   keyindex.Range

	uploadID, partIndex, keyCount uint32
	isLast                        bool
}

// KeyUpload is all objects of one upload, in order.
type KeyUpload []KeyObject

// Offsets returns the range whose keys u has.
func (u KeyUpload) Offsets() keyindex.Range { return u[0].Offsets }

// PutKeys uploads keys, which are those of offsets, in objects of up to objectBytes. nameNonce is random. A call that repeats it with the
// same keys creates no second object, if one takes them all.
func (b *Bucket) PutKeys(
	ctx context.Context, log ids.LogID, history History, offsets keyindex.Range, keys keyindex.KeySequence, objectBytes int, nameNonce uint32,
) error {
	objectBytes = min(objectBytes, KeyBatchCount*sequencer.EncodedKeyBytes)
	uploadID, partIndex := rand.Uint32(), 0
	var content []byte
	putPart := func(isLast bool) error {
		// The parts of two attempts must not mix, because keys may expire in between.
		if isLast && partIndex == 0 {
			uploadID = nameNonce
		}
		name := b.formatDirectory("keys") + fmt.Sprintf(keyFormat, uint64(log), history.Generation, history.Nonce,
			offsets.Start, offsets.End, uploadID, partIndex, len(content)/sequencer.EncodedKeyBytes, isLast)
		err := b.putObject(ctx, name, binary.LittleEndian.AppendUint32(content, keyContentVersion))
		content = content[:0]
		partIndex++
		return err
	}
	for key, err := range keys {
		if err == nil && len(content) >= objectBytes {
			err = putPart(false)
		}
		if err != nil {
			return err
		}
		content = sequencer.AppendKey(content, &key)
	}
	return putPart(true)
}

// VisitKeyObjects lists the key objects of all logs, in the order of their logs.
func (b *Bucket) VisitKeyObjects(ctx context.Context, visit func(KeyObject) error) error {
	return b.visitKeyObjects(ctx, "", visit)
}

// DeleteKeyObjects deletes all key objects of log.
func (b *Bucket) DeleteKeyObjects(ctx context.Context, log ids.LogID) error {
	return b.visitKeyObjects(ctx, formatKeySubdirectory(log), func(o KeyObject) error { return b.Delete(ctx, o.Name) })
}

func formatKeySubdirectory(log ids.LogID) string { return fmt.Sprintf("%016x/", uint64(log)) }

// visitKeyObjects skips the names that this package has not created.
func (b *Bucket) visitKeyObjects(ctx context.Context, subdirectory string, visit func(KeyObject) error) error {
	directory := b.formatDirectory("keys")
	return objectstore.ListAll(ctx, b.store, directory+subdirectory, objectstore.MaxPageSize, func(info objectstore.Info) error {
		o := KeyObject{Name: info.Name, StoreTime: info.ModifyTime}
		if _, err := fmt.Sscanf(info.Name[len(directory):], keyFormat, (*uint64)(&o.Log), &o.History.Generation, &o.History.Nonce,
			&o.Offsets.Start, &o.Offsets.End, &o.uploadID, &o.partIndex, &o.keyCount, &o.isLast); err == nil {
			return visit(o)
		}
		return nil
	})
}

// ListKeyUploads returns the complete uploads of one history of log, ordered by their first offsets.
func (b *Bucket) ListKeyUploads(ctx context.Context, log ids.LogID, historyNonce uint64) (uploads []KeyUpload, err error) {
	var parts KeyUpload
	err = b.visitKeyObjects(ctx, formatKeySubdirectory(log), func(o KeyObject) error {
		if len(parts) > 0 && (parts[0].uploadID != o.uploadID || parts[0].Offsets != o.Offsets || parts[0].History != o.History) {
			parts = nil
		}
		parts = append(parts, o)
		if o.isLast && int(o.partIndex) == len(parts)-1 && o.History.Nonce == historyNonce {
			uploads = append(uploads, parts)
		}
		return nil
	})
	return uploads, err
}

// ReadKeys is ReadKeyUploads for all uploads of one history of log.
func (b *Bucket) ReadKeys(
	ctx context.Context, log ids.LogID, historyNonce uint64, offsets keyindex.Range, write keyindex.KeyWriter,
) (written []keyindex.Range, err error) {
	uploads, err := b.ListKeyUploads(ctx, log, historyNonce)
	if err != nil {
		return nil, err
	}
	return b.ReadKeyUploads(ctx, uploads, offsets, write)
}

// ReadKeyUploads passes those parts of offsets to write that uploads, a result of ListKeyUploads, has, and returns them. It joins small
// uploads. It goes on after an object that is damaged or missing, and returns that error at the end.
func (b *Bucket) ReadKeyUploads(
	ctx context.Context, uploads []KeyUpload, offsets keyindex.Range, write keyindex.KeyWriter,
) (written []keyindex.Range, lossErr error) {
	for maxUploadCount := len(uploads); ; {
		uploads = slices.DeleteFunc(slices.Clone(uploads), func(u KeyUpload) bool { return !u.Offsets().Overlaps(offsets) })
		if len(uploads) == 0 {
			return written, lossErr
		}
		batch, covered := selectKeyBatch(uploads[:min(maxUploadCount, len(uploads))])
		covered = keyindex.Range{Start: max(covered.Start, offsets.Start), End: min(covered.End, offsets.End)}
		switch err := write(covered, keyindex.SelectKeys(b.iterateKeys(ctx, batch), covered)); {
		case err == nil:
			written, offsets.Start = append(written, covered), covered.End
		case !IsDamage(err) && !errors.Is(err, objectstore.ErrNotFound):
			return written, err
		case len(batch) > 1:
			maxUploadCount = 1 // That finds the upload which has failed.
		default:
			lossErr, uploads = cmp.Or(lossErr, err), uploads[1:]
		}
	}
}

// selectKeyBatch returns the first of uploads, and the following ones while they leave no gap and all can be sorted at once.
func selectKeyBatch(uploads []KeyUpload) (batch []KeyUpload, covered keyindex.Range) {
	covered = uploads[0].Offsets()
	count, keyCount := 1, uploads[0][0].keyCount
	for ; count < len(uploads) && len(uploads[0]) == 1; count++ {
		next := uploads[count]
		keyCount += next[0].keyCount
		if len(next) > 1 || keyCount > KeyBatchCount || next.Offsets().Start > covered.End {
			break
		}
		covered.End = max(covered.End, next.Offsets().End)
	}
	return uploads[:count], covered
}

// iterateKeys yields the keys of a result of selectKeyBatch.
func (b *Bucket) iterateKeys(ctx context.Context, batch []KeyUpload) keyindex.KeySequence {
	return func(yield func(sequencer.Key, error) bool) {
		for partIndex := range batch[0] {
			parts := make([][]sequencer.Key, len(batch))
			var group errgroup.Group
			group.SetLimit(smallRangeCount)
			for index, upload := range batch {
				group.Go(func() error {
					return repeatAfterDamage(func() (err error) {
						parts[index], err = b.readKeyObject(ctx, upload[partIndex])
						return err
					})
				})
			}
			if err := group.Wait(); err != nil {
				yield(sequencer.Key{}, err)
				return
			}
			for key, err := range keyindex.SortKeys(slices.Concat(parts...)) {
				if !yield(key, err) {
					return
				}
			}
		}
	}
}

func (b *Bucket) readKeyObject(ctx context.Context, o KeyObject) ([]sequencer.Key, error) {
	content, err := b.readObject(ctx, o.Name)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", o.Name, err)
	}
	keyBytes := int(o.keyCount) * sequencer.EncodedKeyBytes
	if len(content) != keyBytes+keyTrailerBytes || binary.LittleEndian.Uint32(content[keyBytes:]) != keyContentVersion {
		return nil, fmt.Errorf("%w: %s has %d bytes, expected %d keys of version %d",
			envelope.ErrFormat, o.Name, len(content), o.keyCount, keyContentVersion)
	}
	keys := make([]sequencer.Key, o.keyCount)
	for index := range keys {
		keys[index], _ = sequencer.DecodeKey(content[index*sequencer.EncodedKeyBytes:]) // The length was checked.
	}
	return keys, nil
}

// ListKeyUploads is Bucket.ListKeyUploads for the history of s, which must have a range.
func (s *Stream) ListKeyUploads(ctx context.Context) ([]KeyUpload, error) {
	return s.bucket.ListKeyUploads(ctx, s.Log(), s.History.Nonce)
}

// ReadKeyUploads is Bucket.ReadKeyUploads.
func (s *Stream) ReadKeyUploads(ctx context.Context, uploads []KeyUpload, offsets keyindex.Range, write keyindex.KeyWriter) ([]keyindex.Range, error) {
	return s.bucket.ReadKeyUploads(ctx, uploads, offsets, write)
}
