package shard

import (
	"cmp"
	"context"
	"slices"
	"time"
	"unicode/utf8"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

// CursorUpdate sets or deletes one cursor.
type CursorUpdate struct {
	Log  ids.LogID
	Name string
	// Offset is nil to delete the cursor, which need not exist.
	Offset *uint64
	// Metadata is stored with Offset.
	Metadata string
	// FencingToken, if not nil, must be the cursor's current token.
	FencingToken *uint64
	// RefusesRewind is for a caller without a fencing token, whose rewind equals an update that the network has delayed. It needs Offset.
	RefusesRewind bool
	// RecoveryGeneration, if not nil, is the one in which the caller obtained Offset.
	RecoveryGeneration *uint32
	// Producer, if not nil, makes a retry take no second effect.
	Producer *weirv1.Producer
	// OnRewind, if not nil, gets the offset, committed or in flight, of a cursor whose deletion or move to a lower offset has
	// been proposed. It runs on the shard, at most once, and must not block.
	OnRewind func(formerOffset uint64)
}

// UpdateCursor commits update, and returns the fencing token for the cursor's next update.
func (set *Set) UpdateCursor(ctx context.Context, update CursorUpdate) (uint64, error) {
	if len(update.Name) == 0 || len(update.Name) > sequencer.MaxCursorNameBytes {
		return 0, newInvalidError("the cursor name has %d bytes, expected 1 to %d",
			len(update.Name), sequencer.MaxCursorNameBytes)
	}
	if err := set.checkCursorMetadata(update.Metadata); err != nil {
		return 0, err
	}
	s := set.findShard(update.Log)
	sink := make(resultChannel, 1)
	owner := &submission{sink: sink, startTime: set.now()}
	deadline := set.computeDeadline(ctx)
	isQueued := s.inbox.addTask(func() {
		if ctx.Err() != nil {
			return
		}
		err := s.proposeCursorUpdate(&update, deadline, owner)
		if err != nil {
			sink <- AppendResult{Err: err}
		}
	})
	if !isQueued {
		return 0, ErrClosed
	}
	result, err := sink.waitForResult(ctx)
	if update.Offset != nil && weirv1.ExtractError(err).GetCode() == weirv1.ErrorCode_ERROR_CODE_OFFSET_OUT_OF_RANGE &&
		weirv1.ExtractError(err).RecoveryGeneration == 0 {
		err = cmp.Or(set.GetRecoveryPoints(update.Log).ExplainAbsence(*update.Offset), err)
	}
	return result.RequestID, err
}

func (set *Set) checkCursorMetadata(metadata string) error {
	switch {
	case len(metadata) > sequencer.MaxCursorMetadataBytes:
		return newInvalidError("the cursor's metadata has %d bytes, the limit is %d", len(metadata), sequencer.MaxCursorMetadataBytes)
	case !utf8.ValidString(metadata):
		return newInvalidError("the cursor's metadata is not valid UTF-8")
	case metadata != "" && set.config.GetClusterVersion() < ids.ClusterVersion4:
		// A Kafka coordinator may learn of that version first, so its client must retry.
		return weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE, "a cursor's metadata needs cluster version %d", ids.ClusterVersion4)
	default:
		return nil
	}
}

// proposeCursorUpdate checks the fencing token and proposes in one step, so that the log has the updates in the order
// of their checks. The RequestID of the result is the next token. After an error, owner gets no result.
func (s *shard) proposeCursorUpdate(update *CursorUpdate, deadline time.Duration, owner *submission) error {
	hosted := s.replicas[update.Log]
	if hosted == nil {
		return &NotLeaderError{}
	}
	if leader := hosted.replica.Leader(); leader != hosted.id {
		return &NotLeaderError{Leader: leader.Node()}
	}
	if err := s.set.GetRecoveryPoints(update.Log).CheckOffset(update.Offset, update.RecoveryGeneration); err != nil {
		return err
	}
	former, exists := hosted.replica.FindHighestCursorOffset(update.Name)
	if update.RefusesRewind && *update.Offset < former {
		return weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_FAILED_PRECONDITION,
			"cursor %q is at offset %d; moving it back to offset=%d needs a fencing_token: send 0, and then the token of that error",
			update.Name, former, *update.Offset)
	}
	key := cursorKey{log: update.Log, name: update.Name}
	nextToken, err := s.cursorFence.admitUpdate(key, hosted.replica.Core().Term(), update.FencingToken)
	if refusal := weirv1.ExtractError(err); refusal != nil {
		refusal.CommitIndex = hosted.replica.Core().CommitIndex()
		return refusal
	}
	header := sequencer.Header{Producer: convertProducer(update.Producer), SetsRevision: true}
	var data []byte
	if update.Offset == nil {
		header.CountsDeletion = s.set.config.GetClusterVersion() >= ids.ClusterVersion5
		data = sequencer.EncodeCursorUpdate(update.Name, nil, header)
	} else {
		data = sequencer.EncodeSetCursorWithMetadata(update.Name, *update.Offset, update.Metadata, header)
	}
	reservation, isAdmitted := s.set.admitCommand(owner.startTime, update.Log, len(data))
	if !isAdmitted {
		return errOverloaded
	}
	if exists && update.OnRewind != nil && (update.Offset == nil || *update.Offset < former) {
		update.OnRewind(former)
	}
	hosted.touch().Propose(data, deadline, replica.Token{Owner: owner, ID: nextToken, Reservation: reservation})
	return nil
}

// ListCursors returns the cursors of log in name order. It is linearizable.
func (set *Set) ListCursors(ctx context.Context, log ids.LogID) ([]*weirv1.Cursor, error) {
	var cursors []*weirv1.Cursor
	generation := set.GetRecoveryPoints(log).GetGeneration()
	if err := set.InspectReplica(ctx, log, true, func(r *replica.Replica) {
		position := r.Position()
		for name, offset := range r.Cursors() {
			cursor := &weirv1.Cursor{
				Name: name, Offset: offset, LagRecords: position.Gaps.CountRecords(offset, position.NextOffset),
				RecoveryGeneration: generation, Revision: r.CursorRevision(name), Metadata: r.CursorMetadata(name),
			}
			if gapEnd := position.Gaps.Skip(offset); gapEnd != offset {
				cursor.GapEndOffset = gapEnd
			}
			cursors = append(cursors, cursor)
		}
	}); err != nil {
		return nil, err
	}
	slices.SortFunc(cursors, func(a, b *weirv1.Cursor) int { return cmp.Compare(a.Name, b.Name) })
	return cursors, nil
}
