package keyfiles

// This file adds the ranges that a replica has missed or lost, from a peer, from its own records or from the backup.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/keyindex"
)

// rebuiltFileKeyCount bounds the keys that a rebuild sorts at once.
const rebuiltFileKeyCount = 1 << 16

func (l *Log) findMissingRanges() []keyindex.Range { return l.findMissingRangesBefore(math.MaxUint64) }

func (l *Log) findMissingRangesBefore(endOffset uint64) []keyindex.Range {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	state := l.state
	state.Floor, state.End = min(state.Floor, endOffset), min(state.End, endOffset)
	return l.listMissingRanges(l.set.Load(), state)
}

// Repair verifies all files of l, and gets the damaged and missing ranges from a peer or the records.
// It must succeed before l becomes the only copy. It tolerates the absence of keys from endOffset on.
func (l *Log) Repair(ctx context.Context, endOffset uint64) error {
	_, err := l.Verify(ctx, iosched.Snapshot)
	if !errors.Is(err, keyindex.ErrNotCovered) && !errors.Is(err, keyindex.ErrCorrupt) {
		return err
	}
	return wrapKeyLoss(l.fillMissingRanges(ctx, true, endOffset))
}

func wrapKeyLoss(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("the replica lacks idempotency keys, whose repeats would be stored again: %w", err)
}

// fillMissingRanges prefers a peer, whose files are merged already.
func (l *Log) fillMissingRanges(ctx context.Context, canRebuild bool, endOffset uint64) error {
	l.fillMutex.Lock()
	defer l.fillMutex.Unlock()
	if len(l.findMissingRangesBefore(endOffset)) == 0 {
		return nil
	}
	defer l.reportChange()
	err := l.fetchMissingRanges(ctx)
	if canRebuild {
		for _, missing := range l.findMissingRangesBefore(endOffset) {
			err = errors.Join(err, l.rebuildRange(ctx, missing, false))
		}
		err = errors.Join(err, l.downloadMissingRanges(ctx))
	}
	if missing := l.findMissingRangesBefore(endOffset); len(missing) > 0 {
		return errors.Join(fmt.Errorf("%w: missing=%v", keyindex.ErrNotCovered, missing), err)
	}
	l.recordRequiredRange(l.set.Load())
	// The files of a former replica are no longer of use.
	return l.manager.removeStoredReplicas(l.log, l.id)
}

func (l *Log) fetchMissingRanges(ctx context.Context) error {
	return l.manager.config.CallPeers(ctx, l.log, iosched.Snapshot, func(fetch Fetch) error { return l.importFiles(ctx, fetch) })
}

// importFiles copies the files of one peer that have a missing offset. It fails unless they have all.
func (l *Log) importFiles(ctx context.Context, fetch Fetch) error {
	for {
		missing := l.findMissingRanges()
		if len(missing) == 0 {
			return nil
		}
		// The peer may have merged its files since the last import.
		offered, err := l.fetchRanges(fetch)
		if err != nil {
			return err
		}
		index := slices.IndexFunc(offered, func(offsets keyindex.Range) bool { return slices.ContainsFunc(missing, offsets.Overlaps) })
		if index < 0 {
			return fmt.Errorf("%w: the peer has none of missing=%v", keyindex.ErrNotCovered, missing)
		}
		err = l.set.Load().ImportFile(ctx, iosched.Snapshot, offered[index], func(output io.Writer) error {
			return l.copyFile(fetch, offered[index], output)
		})
		if errors.Is(err, keyindex.ErrCorrupt) {
			_, _ = fetchAnswer(fetch, l.encodeRequest(requestHeader{Kind: requestVerification})) // Its scrub would find it too.
		}
		if err != nil {
			return err
		}
		l.requestMerge()
	}
}

// copyFile resumes a broken transfer for as long as each attempt makes progress.
func (l *Log) copyFile(fetch Fetch, offsets keyindex.Range, output io.Writer) error {
	for fileOffset := int64(0); ; {
		startOffset := fileOffset
		var writeErr error
		err := fetch(l.encodeRequest(requestHeader{Kind: requestFile, Offsets: offsets, FileOffset: fileOffset}), func(data []byte) error {
			fileOffset += int64(len(data))
			_, writeErr = output.Write(data)
			return writeErr
		})
		if err == nil || writeErr != nil || fileOffset == startOffset {
			return err
		}
	}
}

// rebuildRange writes files for the end of offsets, as far back as the local records reach. If isLossAccepted, the last file also
// claims the rest of offsets.
func (l *Log) rebuildRange(ctx context.Context, offsets keyindex.Range, isLossAccepted bool) error {
	var keys []sequencer.Key
	var writeErr error
	writeKeys := func(start uint64) error {
		if start < offsets.End {
			writeErr = l.writeFile(ctx, iosched.Snapshot, keyindex.Range{Start: start, End: offsets.End}, keyindex.SortKeys(keys))
		}
		offsets.End, keys = start, keys[:0]
		return writeErr
	}
	scanErr := l.manager.config.ScanRecords(l.log, offsets.Start, offsets.End, func(key sequencer.Key) error {
		keys = append(keys, key)
		if len(keys) == rebuiltFileKeyCount {
			return writeKeys(key.Offset)
		}
		return ctx.Err()
	})
	switch {
	case writeErr != nil || ctx.Err() != nil || errors.Is(scanErr, ErrRecordsPending):
		return errors.Join(scanErr, ctx.Err())
	case scanErr == nil:
		return writeKeys(offsets.Start)
	case isLossAccepted:
		l.manager.config.Logger.Warn("recovering a log without some idempotency keys, which have no key file and no readable record",
			"log", l.log, "first_offset", offsets.Start, "end_offset", offsets.End, "error", scanErr)
		return writeKeys(offsets.Start)
	case len(keys) > 0:
		return errors.Join(scanErr, writeKeys(keys[len(keys)-1].Offset))
	default:
		return scanErr
	}
}
