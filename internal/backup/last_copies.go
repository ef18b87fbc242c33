package backup

// Besides an eviction, two events remove local frames that no other replica may have: the end of a move whose new replica has fetched
// no uploaded history, and a snapshot that begins after them. This file first reads them back from their objects (H4).

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/backup/objectsource"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/storage/apply"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// retiringTable has the node's replicas that a move will remove.
type retiringTable struct {
	mutex sync.Mutex
	// logs is the selection from catalog.
	catalog *catalog.State
	logs    []ids.LogID
	// checkedBytes has the stream byte up to which each of them has read its objects.
	checkedBytes map[retiringReplica]uint64
}

// retiringReplica includes the catalog.Log.MinOffset that identifies the history, because each history has objects of its own.
type retiringReplica struct {
	log       ids.LogID
	replica   ids.ReplicaID
	minOffset uint64
}

// ListUncheckedLogs implements node.ObjectSource.
func (t *Tiering) ListUncheckedLogs() (logs []ids.LogID) {
	for _, unchecked := range t.listUncheckedReplicas() {
		logs = append(logs, unchecked.log)
	}
	return logs
}

func (t *Tiering) listUncheckedReplicas() (unchecked []retiringReplica) {
	s, local, r := t.service.Load(), t.findNode(), &t.retiring
	if local == nil || s.stores.URL == "" {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if state, self := s.member.Catalog(), s.member.NodeID(); state != r.catalog {
		r.catalog, r.logs = state, updateLocalLogs(r.logs, r.catalog, state, self, func(log *catalog.Log) bool {
			return mayEvict(log) && !log.HasLoan() && slices.Contains(log.Retiring, log.ReplicaOn(self))
		})
		maps.DeleteFunc(r.checkedBytes, func(checked retiringReplica, _ uint64) bool {
			_, isRetiring := slices.BinarySearch(r.logs, checked.log)
			return !isRetiring
		})
	}
	for _, log := range r.logs {
		entry := r.catalog.Log(log)
		retiring := retiringReplica{log: log, replica: entry.ReplicaOn(s.member.NodeID()), minOffset: entry.MinOffset()}
		history, err := local.GetLocalHistory(log)
		if err == nil && history.CountUploadedBytes() > 0 && r.checkedBytes[retiring] < history.UploadedByte {
			unchecked = append(unchecked, retiring)
		}
	}
	return unchecked
}

// checkRetiringReplicas lets the moves end that wait for this node.
func (s *Service) checkRetiringReplicas(ctx context.Context, _ *bucket.Bucket) (logErr error) {
	local, r := s.member.Node(), &s.tiering.retiring
	if local == nil {
		return nil
	}
	for _, retiring := range s.tiering.listUncheckedReplicas() {
		log := retiring.log
		locations, err := s.listOwnLocations(ctx, local, log)
		r.mutex.Lock()
		checkedByte := r.checkedBytes[retiring]
		r.mutex.Unlock()
		if err == nil {
			checkedByte, err = s.secureStoredFrames(ctx, local, log, locations, checkedByte)
		}
		// The origin of a restored log has the frames after those of its own objects.
		if history, historyErr := local.GetLocalHistory(log); err == nil && historyErr == nil && s.readsOrigin(ctx, local, log) {
			checkedByte = max(checkedByte, history.UploadedByte)
		}
		r.mutex.Lock()
		r.checkedBytes[retiring] = checkedByte
		r.mutex.Unlock()
		logErr = cmp.Or(logErr, wrapReadError(log, err))
	}
	return logErr
}

// readsOrigin reports whether the replica of log still counts the objects of the source of its restore.
func (s *Service) readsOrigin(ctx context.Context, local *node.Node, log ids.LogID) bool {
	histories, _, _ := listUploadedHistories(ctx, local, log) // The next round repeats a failure.
	return len(histories) > 0 && isOrigin(s.member.Catalog().Log(log), histories[len(histories)-1])
}

// skipCheck is the progress of an interrupted SecureSkippedFrames.
type skipCheck struct {
	// history and storeEnd are those of the replica. Only its next attempt to leave that state continues at checkedByte.
	history     bucket.History
	storeEnd    store.Position
	checkedByte uint64
}

// SecureSkippedFrames implements node.ObjectSource.
func (t *Tiering) SecureSkippedFrames(ctx context.Context, log ids.LogID, snapshot checkpoint.Checkpoint) error {
	s, local := t.service.Load(), t.findNode()
	if local == nil || !t.MayEvict(log) {
		return nil
	}
	history, err := local.GetLocalHistory(log)
	if err != nil || history.Extent.Start == history.Extent.End {
		return err
	}
	source, err := apply.DecodeState(snapshot)
	if err != nil || source.Extent.Start.Byte <= history.Extent.End.Byte || source.GetFirstOffset() >= history.Extent.End.Offset {
		return err
	}
	// The frames of another history must not replace an object. A forced recovery has archived those that it has dropped.
	own, err := captureLog(local, log)
	if own == nil || own.history != (bucket.History{Generation: raft.GetTermGeneration(source.Term), Nonce: source.Sequencer.HistoryNonce()}) {
		return err
	}
	locations, err := s.locateOwnHistories(ctx, log, source.Sequencer.ListUploadedHistories(), source.GetFirstOffset())
	if err == nil {
		cached, _ := t.skipChecks.Load(log)
		check, _ := cached.(skipCheck)
		if check.history != own.history || check.storeEnd != history.Extent.End {
			check = skipCheck{history: own.history, storeEnd: history.Extent.End}
		}
		check.checkedByte, err = s.secureStoredFrames(ctx, local, log, locations, check.checkedByte)
		t.skipChecks.Store(log, check)
	}
	if err != nil {
		//nolint:errorlint // The cause describes an object, and the caller would take it for damage of the imported frames.
		return fmt.Errorf("the snapshot lacks the records before offset %d, so this replica first checks its own in the object store: %v",
			source.Extent.Start.Offset, err)
	}
	t.skipChecks.Delete(log)
	return nil
}

// secureStoredFrames is secureRange for the retained local frames of log from checkedByte to the end of locations. It returns how far
// it has come, and passes the segments that the replica cannot read itself.
func (s *Service) secureStoredFrames(
	ctx context.Context, local *node.Node, log ids.LogID, locations []objectsource.Location, checkedByte uint64,
) (uint64, error) {
	history, err := local.GetLocalHistory(log)
	if err != nil || len(locations) == 0 {
		return checkedByte, err
	} else if err := s.checkIdentity(ctx); err != nil {
		return checkedByte, err
	}
	endByte := min(findUploadedByte(locations), history.Extent.End.Byte)
	for _, stored := range history.Extent.Subtract(history.Missing) {
		for checkedByte = max(checkedByte, min(stored.Start.Byte, endByte)); checkedByte < min(stored.End.Byte, endByte); {
			extent, err := findRetainedExtent(local, log, locations[0].FirstOffset, checkedByte, endByte)
			if err == nil {
				err = s.secureRange(ctx, local, locations, extent)
			}
			if err != nil && !errors.Is(err, errUnreadableFrames) {
				return checkedByte, err
			}
			checkedByte = extent.End.Byte
		}
	}
	return max(checkedByte, endByte), nil
}
