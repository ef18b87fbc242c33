package backup

// This file uploads the key files of the logs that the node leads.

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/storage/keyindex"
	"github.com/saltmarsh/weir/internal/storage/objectstore"
)

// keyObjectDivisor is the part of budget.Backup that the key objects in flight may take.
const keyObjectDivisor = 16

// keyUploader is the state of one job.
type keyUploader struct {
	*Service
	mutex sync.Mutex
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

// uploadDueKeys uploads for up to bucket.Concurrency logs at a time. It ends early only after a failure of the object store.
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
	for log, uploaded := range u.uploaded {
		local.RecordUploads(log, uploaded.HistoryNonce, sequencer.Uploads{KeyOffset: uploaded.End})
		delete(led, log)
	}
	limitBytes := u.budgetBytes / keyObjectDivisor
	pipeline := newObjectPipeline(semaphore.NewWeighted(limitBytes))
	for log, state := range led {
		keyCount := state.keyUpload.End - state.keyUpload.Start
		if keyCount == 0 {
			continue
		}
		sizeBytes := max(int64(min(keyCount, uint64(limitBytes)/sequencer.EncodedKeyBytes))*sequencer.EncodedKeyBytes, limitBytes/bucket.Concurrency)
		if pipeline.reserveMemory(ctx, sizeBytes) != nil {
			break
		}
		var readErr error
		pipeline.startPut(func() (storeErr error) {
			readErr, storeErr = u.uploadKeys(ctx, target, local, log, state)
			return storeErr
		}, func() { logErr = cmp.Or(logErr, wrapReadError(log, readErr)) })
	}
	storeErr := pipeline.finish()
	return cmp.Or(storeErr, logErr)
}

func (u *keyUploader) uploadKeys(
	ctx context.Context, target *bucket.Bucket, local *node.Node, log ids.LogID, state ledLog,
) (readErr, storeErr error) {
	files, err := local.FindKeyFiles(log)
	due := state.keyUpload
	history := bucket.History{Generation: raft.GetTermGeneration(state.term), Nonce: due.HistoryNonce}
	remaining := keyindex.Range{Start: due.Start, End: due.End}
	nameNonce := rand.Uint32()
	u.mutex.Lock()
	if failed, found := u.failed[log]; found {
		remaining.End, nameNonce = failed.End, failed.nameNonce
		delete(u.failed, log)
	}
	u.mutex.Unlock()
	putKeys := func(offsets keyindex.Range, keys keyindex.KeySequence) error {
		var scanErr error
		err := target.PutKeys(ctx, log, history, offsets, func(yield func(sequencer.Key, error) bool) {
			keys(func(key sequencer.Key, err error) bool {
				scanErr = err
				return yield(key, err)
			})
		}, int(u.budgetBytes/keyObjectDivisor), nameNonce)
		if err == nil {
			local.RecordUploads(log, due.HistoryNonce, sequencer.Uploads{KeyOffset: offsets.End})
		}
		u.mutex.Lock()
		defer u.mutex.Unlock()
		if err == nil {
			remaining.Start = offsets.End
			u.uploaded[log] = sequencer.KeyUpload{HistoryNonce: due.HistoryNonce, Start: due.Start, End: offsets.End}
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
