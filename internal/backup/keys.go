package backup

// This file uploads the key files of the logs that the node leads, and gives a replica those that only objects have.

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/backup/restore"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/storage/keyindex"
	"github.com/saltmarsh/weir/internal/storage/objectstore"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// keyObjectDivisor is the part of budget.Backup that one key object may take.
const keyObjectDivisor = 16

// keyUploader is the state of one goroutine.
type keyUploader struct {
	*Service
	// uploaded has how far this node's key objects reach, until the log has committed that.
	uploaded map[ids.LogID]sequencer.KeyUpload
	// failed has the uploads whose result is unknown. They are repeated, because a longer one would make them redundant.
	failed map[ids.LogID]keyAttempt
}

type keyAttempt struct {
	sequencer.KeyUpload
	nameNonce uint32
}

// newKeyUploader returns a job that writes the key objects that are due.
func (s *Service) newKeyUploader() func(context.Context, *bucket.Bucket) error {
	return (&keyUploader{Service: s, uploaded: map[ids.LogID]sequencer.KeyUpload{}, failed: map[ids.LogID]keyAttempt{}}).uploadDueKeys
}

// uploadDueKeys ends early only after a failure of the object store.
func (u *keyUploader) uploadDueKeys(ctx context.Context, target *bucket.Bucket) (logErr error) {
	local := u.member.Node()
	if local == nil {
		return nil
	}
	led := u.listLedLogs(local)
	maps.DeleteFunc(u.uploaded, func(log ids.LogID, uploaded sequencer.KeyUpload) bool {
		due := led[log].keyUpload
		return due.HistoryNonce != uploaded.HistoryNonce || due.Start < uploaded.Start || due.Start >= uploaded.End
	})
	maps.DeleteFunc(u.failed, func(log ids.LogID, failed keyAttempt) bool {
		due := led[log].keyUpload
		return due.HistoryNonce != failed.HistoryNonce || due.Start != failed.Start
	})
	for log, state := range led {
		if uploaded, found := u.uploaded[log]; found {
			local.RecordUploads(log, uploaded.HistoryNonce, sequencer.Uploads{KeyOffset: uploaded.End})
		} else if state.keyUpload != (sequencer.KeyUpload{}) {
			readErr, storeErr := u.uploadKeys(ctx, target, local, log, state)
			if storeErr != nil {
				return storeErr
			}
			logErr = cmp.Or(logErr, wrapReadError(log, readErr))
		}
	}
	return logErr
}

func (u *keyUploader) uploadKeys(
	ctx context.Context, target *bucket.Bucket, local *node.Node, log ids.LogID, state ledLog,
) (readErr, storeErr error) {
	files, err := local.FindKeyFiles(log)
	due := state.keyUpload
	history := bucket.History{Generation: raft.GetTermGeneration(state.term), Nonce: due.HistoryNonce}
	remaining := keyindex.Range{Start: due.Start, End: due.End}
	nameNonce := rand.Uint32()
	if failed, found := u.failed[log]; found {
		remaining.End, nameNonce = failed.End, failed.nameNonce
		delete(u.failed, log)
	}
	putKeys := func(offsets keyindex.Range, keys keyindex.KeySequence) error {
		var scanErr error
		err := target.PutKeys(ctx, log, history, offsets, func(yield func(sequencer.Key, error) bool) {
			keys(func(key sequencer.Key, err error) bool {
				scanErr = err
				return yield(key, err)
			})
		}, int(u.budgetBytes/keyObjectDivisor), nameNonce)
		if err == nil {
			remaining.Start = offsets.End
			u.uploaded[log] = sequencer.KeyUpload{HistoryNonce: due.HistoryNonce, Start: due.Start, End: offsets.End}
			local.RecordUploads(log, due.HistoryNonce, sequencer.Uploads{KeyOffset: offsets.End})
		} else if scanErr == nil {
			storeErr = err
		}
		if errors.Is(storeErr, objectstore.ErrUnknown) {
			u.failed[log] = keyAttempt{sequencer.KeyUpload{HistoryNonce: due.HistoryNonce, Start: offsets.Start, End: offsets.End}, nameNonce}
		}
		return err
	}
	for err == nil && remaining.Start < remaining.End && local.Leader(log) == u.member.NodeID() {
		err = files.ScanKeys(ctx, remaining, bucket.KeyBatchCount, putKeys)
	}
	if errors.Is(err, keyindex.ErrRemoved) {
		return nil, nil // The next round reads the result of that merge.
	}
	return err, storeErr
}

// ReadKeys implements keyfiles.Backup. What the key objects lack, it takes from the frames in objects, also those of the log's origin.
func (s *Service) ReadKeys(ctx context.Context, log ids.LogID, historyNonce uint64, offsets keyindex.Range, write keyindex.KeyWriter) (err error) {
	var written []keyindex.Range
	if target := s.bucket.Load(); target != nil {
		written, err = target.ReadKeys(ctx, log, historyNonce, offsets, write)
	}
	for _, missing := range keyindex.SubtractRanges(offsets, written) {
		err = errors.Join(err, s.readFrameKeys(ctx, log, missing, write))
	}
	return err
}

// readFrameKeys passes the part of offsets to write whose records the log retains in objects.
func (s *Service) readFrameKeys(ctx context.Context, log ids.LogID, offsets keyindex.Range, write keyindex.KeyWriter) error {
	locations, err := s.tiering.listLocations(ctx, log)
	if errors.Is(err, errNoObjectStore) {
		return nil
	} else if err != nil || len(locations) == 0 {
		return err
	}
	var endOffset uint64
	offsets.Start = max(offsets.Start, locations[0].FirstOffset)
	for index := range locations {
		locations[index].FirstOffset, endOffset = offsets.Start, max(endOffset, locations[index].EndOffset)
	}
	offsets.End = min(offsets.End, endOffset)
	if offsets.Start >= offsets.End {
		return nil
	}
	start, err := s.tiering.FindRetainedStart(ctx, locations)
	if err != nil {
		return err
	}
	return restore.ReadFrameKeys(offsets, start, func(from store.Position) (store.Chunk, error) {
		return s.tiering.ReadChunkFrom(ctx, locations, from)
	}, write)
}

func describeKeyFiles(state *restore.State) replica.KeyFileState {
	return replica.KeyFileState{
		Nonce: state.Sequencer.KeyFileNonce(), Floor: state.Sequencer.KeyFloor(), End: state.Sequencer.RecentKeyFloor(),
		Window: state.Sequencer.Settings().KeyWindow, Term: state.Term,
	}
}

// restoreKeyFiles must succeed before the empty replica of log installs state.
func (s *Service) restoreKeyFiles(ctx context.Context, local *node.Node, log ids.LogID, state *restore.State) error {
	files, err := local.FindKeyFiles(log)
	if err != nil {
		return err
	}
	if state.MayLoseKeys() {
		s.logger.Warn("restoring a log that refuses keyed appends, because some idempotency keys have no key object and no record", "log", log)
	}
	return files.Restore(ctx, describeKeyFiles(state), func(offsets keyindex.Range, write keyindex.KeyWriter) error {
		return state.ReadKeys(ctx, offsets, func(part keyindex.Range, keys keyindex.KeySequence) error {
			return write(part, func(yield func(sequencer.Key, error) bool) {
				keys(func(key sequencer.Key, err error) bool {
					s.restoredBytes.Add(sequencer.EncodedKeyBytes)
					return yield(key, err)
				})
			})
		})
	})
}
