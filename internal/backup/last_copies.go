package backup

// This file deletes the stores that the node holds after their replica has dropped them. Each retained frame must first be on the
// disk of every other voter, or in an object that this node has read back (H3, H4). See journal/held-stores.md.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/backup/objectsource"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/cluster"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/storage/engine"
	"github.com/saltmarsh/weir/internal/storage/objectstore"
	"github.com/saltmarsh/weir/internal/storage/store"
)

const (
	// releaseBatchCount stores share one call to each voter's node.
	releaseBatchCount = 256
	// releaseTurnTime is how long one store reads its objects before the others have their turn.
	releaseTurnTime = 2 * time.Second
	// maxReleaseDelay bounds the interval of the queries for a store without a proof.
	maxReleaseDelay = 5 * time.Second
)

// heldStore is the progress of one store's proof.
type heldStore struct {
	*engine.HeldStore
	// checkedByte is how far the objects have been read back. minOffset identifies their history, because each has objects of its own.
	checkedByte, minOffset uint64
	retryTime              time.Time
	retryDelay             time.Duration
	err                    error
}

func (h *heldStore) getEnd() store.Position { return h.Extents[len(h.Extents)-1].End }

// copyEvidence sums up what the voters of a log say about one held store.
type copyEvidence struct {
	// commonStart is the position from which every other voter has the store's frames on its disk.
	commonStart              store.Position
	firstOffset              uint64
	uploads                  []sequencer.UploadedHistory
	isDiverged, isIncomplete bool
	// hasLastFrame means that some voter has the last frame of the store on its disk.
	hasLastFrame bool
}

// releaser is the state of the job. One goroutine owns it.
type releaser struct {
	*Service
	// local is the node of stores.
	local  *node.Node
	stores map[store.Name]*heldStore
	// storeErr is set once the object store has failed in this round.
	storeErr error
}

// releaseHeldStores gives each held store that is due a turn, and returns the last failure of any.
func (r *releaser) releaseHeldStores(ctx context.Context, local *node.Node) (firstErr error) {
	if local != r.local {
		r.local, r.stores = local, map[store.Name]*heldStore{}
	}
	r.storeErr = nil
	r.checkHolders(ctx, local)
	for _, name := range local.ListHeldStores() {
		if r.member.Catalog().IsLogDeleted(name.Log) {
			r.removeStore(name)
		} else if r.stores[name] == nil {
			opened, err := local.OpenHeldStore(name)
			if err == nil {
				r.stores[name] = &heldStore{HeldStore: opened}
			}
			firstErr = cmp.Or(firstErr, wrapReadError(name.Log, err))
		}
	}
	due := slices.DeleteFunc(slices.SortedFunc(maps.Values(r.stores), compareHeldStores), func(held *heldStore) bool {
		return time.Now().Before(held.retryTime)
	})
	for batch := range slices.Chunk(due, releaseBatchCount) {
		r.releaseBatch(ctx, batch)
	}
	for _, held := range slices.SortedFunc(maps.Values(r.stores), compareHeldStores) {
		firstErr = cmp.Or(firstErr, wrapReadError(held.Name.Log, held.err))
	}
	return firstErr
}

func compareHeldStores(a, b *heldStore) int {
	return cmp.Or(cmp.Compare(a.Name.Log, b.Name.Log), cmp.Compare(a.Name.Generation, b.Name.Generation))
}

func (r *releaser) releaseBatch(ctx context.Context, batch []*heldStore) {
	state := r.member.Catalog()
	var listed []*heldStore
	var queries []cluster.CopyQuery
	for _, held := range batch {
		if len(held.Extents) == 0 {
			r.removeStore(held.Name)
		} else if log := state.Log(held.Name.Log); log != nil {
			listed = append(listed, held)
			for _, voter := range log.Voters {
				queries = append(queries, cluster.CopyQuery{Log: log.ID, Replica: voter, End: held.getEnd()})
			}
		}
	}
	answers, newest := r.member.DescribeCopies(ctx, queries), r.member.Catalog()
	for _, held := range listed {
		log := state.Log(held.Name.Log)
		if ctx.Err() != nil || newest.CountRecoveries(log.ID) != len(log.Recoveries) {
			continue
		}
		checkedByte := held.checkedByte
		isProven, err := r.proveCopies(ctx, log, held, r.collectEvidence(log, held, answers))
		held.err = err
		held.retryDelay = min(2*held.retryDelay+pollInterval, maxReleaseDelay)
		if isProven {
			r.removeStore(held.Name)
		} else if held.checkedByte == checkedByte {
			held.retryTime = time.Now().Add(held.retryDelay)
		}
	}
}

// removeStore forgets the store even after a failure. The next start finds the remaining files.
func (r *releaser) removeStore(name store.Name) {
	delete(r.stores, name)
	if err := r.local.RemoveHeldStore(name); err != nil {
		r.logger.Warn("cannot remove obsolete segments", "log", name.Log, "error", err)
	}
}

func (r *releaser) collectEvidence(log *catalog.Log, held *heldStore, answers map[cluster.CopyQuery]node.CopyDescription) (evidence copyEvidence) {
	for _, voter := range log.Voters {
		answer, hasAnswer := answers[cluster.CopyQuery{Log: log.ID, Replica: voter, End: held.getEnd()}]
		if !hasAnswer {
			answer.Start = held.getEnd()
		}
		// The node's own replica may need the space for its copy.
		if voter.Node() != r.member.NodeID() || len(log.Voters) == 1 {
			evidence.isIncomplete = evidence.isIncomplete || !hasAnswer
			if answer.Start.Byte > evidence.commonStart.Byte {
				evidence.commonStart = answer.Start
			}
		}
		evidence.hasLastFrame = evidence.hasLastFrame || answer.Start.Byte < held.getEnd().Byte
		evidence.isDiverged = evidence.isDiverged || answer.IsDiverged
		evidence.firstOffset = max(evidence.firstOffset, answer.FirstOffset)
		if findHistoriesEnd(answer.Uploads) > findHistoriesEnd(evidence.uploads) {
			evidence.uploads = answer.Uploads
		}
	}
	return evidence
}

func findHistoriesEnd(histories []sequencer.UploadedHistory) (endByte uint64) {
	for _, history := range histories {
		if !history.IsOrigin {
			endByte = max(endByte, history.EndByte)
		}
	}
	return endByte
}

// mayBeLost reports whether a forced recovery of log may have given up records of held. A voter that has its last frame shows that it is of
// the present history, of which a recovery can have lost only a prefix.
func mayBeLost(log *catalog.Log, held *heldStore, evidence copyEvidence) bool {
	startOffset, endOffset := held.Extents[0].Start.Offset, held.getEnd().Offset
	return slices.ContainsFunc(log.Recoveries, func(recovery catalog.Recovery) bool {
		hasEnded := recovery.Offset < endOffset && endOffset <= cmp.Or(recovery.ResumeOffset, log.MinOffset())
		return hasEnded && (!evidence.hasLastFrame || startOffset < recovery.LostPrefixEnd)
	})
}

// proveCopies reports whether held may be removed. It returns no error while it only waits for a voter or an upload.
func (r *releaser) proveCopies(ctx context.Context, log *catalog.Log, held *heldStore, evidence copyEvidence) (isProven bool, err error) {
	end := evidence.commonStart
	if end.Byte <= held.Extents[0].Start.Byte {
		return true, nil
	}
	// Such frames must not replace an object, and a first offset beyond them proves no trim.
	if evidence.isDiverged || mayBeLost(log, held, evidence) {
		if evidence.isIncomplete {
			return false, nil
		}
		err := r.local.ArchiveHeldStore(held.HeldStore, log.Name)
		return err == nil, err
	}
	if end.Offset <= evidence.firstOffset {
		return true, nil
	} else if findHistoriesEnd(evidence.uploads) < end.Byte {
		return false, nil
	}
	if held.minOffset != log.MinOffset() {
		held.checkedByte, held.minOffset = 0, log.MinOffset()
	}
	if held.checkedByte < end.Byte {
		err = r.storeErr
		if err == nil {
			err = r.checkObjects(ctx, held, evidence)
		}
		if errors.Is(err, objectstore.ErrUnknown) || errors.Is(err, objectstore.ErrWrongStore) {
			r.storeErr = err
		}
	}
	return held.checkedByte >= end.Byte, err
}

// checkObjects advances held.checkedByte towards evidence.commonStart, and replaces the objects that are lost or damaged.
func (r *releaser) checkObjects(ctx context.Context, held *heldStore, evidence copyEvidence) error {
	locations, err := r.locateOwnHistories(ctx, held.Name.Log, evidence.uploads, evidence.firstOffset)
	if err != nil {
		return err
	} else if findUploadedByte(locations) < evidence.commonStart.Byte {
		return fmt.Errorf("the cluster's own objects do not reach offset %d yet", evidence.commonStart.Offset)
	} else if err := r.checkIdentity(ctx); err != nil {
		return err
	}
	return held.ReadFrames(func(frames engine.HeldFrames) error {
		return r.checkFrames(ctx, frames, held, locations, evidence.commonStart.Byte)
	})
}

// checkFrames passes a segment that is unreadable both here and in its object.
func (r *releaser) checkFrames(ctx context.Context, frames frameSource, held *heldStore, locations []objectsource.Location, endByte uint64) error {
	deadline := time.Now().Add(releaseTurnTime)
	for _, stored := range held.Extents {
		for fromByte := max(held.checkedByte, stored.Start.Byte); fromByte < min(stored.End.Byte, endByte); fromByte = held.checkedByte {
			if time.Now().After(deadline) {
				return nil
			}
			extent, err := findRetainedExtent(frames, held.Name.Log, locations[0].FirstOffset, fromByte, min(stored.End.Byte, endByte))
			if err == nil {
				err = r.secureRange(ctx, frames, locations, extent)
			}
			if err != nil && !errors.Is(err, errUnreadableFrames) {
				return err
			}
			held.checkedByte = extent.End.Byte
		}
	}
	held.checkedByte = endByte
	return nil
}
