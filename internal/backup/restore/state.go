package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/storage/apply"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// indexShift turns a checkpoint's index into one beyond all that the source can have reached after it. Clients hold
// such indexes, as the revisions of cursors and the starts of producers.
const indexShift = 40

// history is a stream with the origin of its Parent, or nil.
type history struct {
	stream *bucket.Stream
	parent *catalog.Origin
	// parentErr is why the store of parent cannot be read. It concerns only the states that need it.
	parentErr error
}

// State is the first state of a restored log.
type State struct {
	apply.State
	// FrameLoss, unless it is nil, is why ReadKeys could not read some records.
	FrameLoss error
	history
	// base has the uploaded checkpoint from which the state was built. Without one it is the zero value, and previous is the state
	// of the parent, or nil for an empty one.
	base     bucket.Range
	previous *State
	// raisedFirstOffset is catalog.Origin.FirstOffset.
	raisedFirstOffset uint64
	// origin names the state once it is finished.
	origin *catalog.Origin
	keys   keyPlan
	// minOpenHistoryID is the sequencer.Settings.MinOpenHistoryID of the checkpoint.
	minOpenHistoryID uint64
}

// FindRetainedStart returns a position from which the backup has all retained records.
func (s *State) FindRetainedStart(ctx context.Context) (store.Position, error) {
	return s.stream.FindStart(ctx, s.Sequencer.FirstOffset(), s.Extent.End)
}

// ReadFrames passes the frames of s from position from on to handle. It follows FindRetainedStart, and fails unless they end at the
// position of s.
func (s *State) ReadFrames(ctx context.Context, from store.Position, handle func(store.Chunk) error) error {
	err := s.stream.ReadFrames(ctx, from, s.Extent.End.Byte, func(chunk store.Chunk) error {
		from = chunk.End
		return handle(chunk)
	})
	if err == nil && from != s.Extent.End {
		err = fmt.Errorf("%w: the frames end at %+v, and their checkpoint at %+v", store.ErrDiverged, from, s.Extent.End)
	}
	return err
}

func (s *State) computeHash() uint64 {
	return xxh3.Hash(s.Sequencer.Encode(store.AppendPosition(nil, s.Extent.End)))
}

// listCheckpoints returns the ranges of stream that have a checkpoint, the latest first, and a segment object before a tail object.
func listCheckpoints(stream *bucket.Stream) []bucket.Range {
	ranges := slices.DeleteFunc(slices.Clone(stream.Ranges), func(r bucket.Range) bool { return r.CheckpointIndex == 0 })
	slices.SortStableFunc(ranges, func(a, b bucket.Range) int {
		if a.CheckpointIndex != b.CheckpointIndex || a.IsSegment() == b.IsSegment() {
			return cmp.Compare(b.CheckpointIndex, a.CheckpointIndex)
		} else if a.IsSegment() {
			return -1
		}
		return 1
	})
	return ranges
}

// loadCheckpoint returns the state in base, even if the objects lack some of its records.
func (h history) loadCheckpoint(ctx context.Context, base bucket.Range) (*State, error) {
	encoded, err := h.stream.Bucket().ReadCheckpoint(ctx, base)
	if err != nil {
		return nil, err
	}
	decoded, err := checkpoint.Decode(encoded)
	if err != nil {
		return nil, err
	}
	state := &State{history: h, base: base}
	state.State, err = apply.DecodeState(decoded)
	if err != nil {
		return nil, err
	}
	state.minOpenHistoryID = state.Sequencer.Settings().MinOpenHistoryID
	return state, nil
}

// loadBeginning returns the state before the first frame of stream, without a parent.
func loadBeginning(ctx context.Context, stream *bucket.Stream) (*State, error) {
	stream = stream.WithParent(nil, 0)
	if err := stream.ListAllRanges(ctx); err != nil {
		return nil, err
	}
	first, err := stream.Bucket().CompleteRange(ctx, stream.Ranges[0])
	state := &State{history: history{stream: stream}}
	state.Sequencer, state.Extent = &sequencer.AppliedState{}, store.Extent{Start: first.Start, End: first.Start}
	return state, err
}

// continueIn returns a state that adds frames of stream to s, which is finished and does not change.
func (s *State) continueIn(stream *bucket.Stream) (next *State, err error) {
	parent := *s.origin
	parent.Voters = nil
	next = &State{State: s.State, history: history{stream: stream.WithParent(s.stream, s.Extent.End.Byte), parent: &parent}, previous: s}
	next.Sequencer, err = sequencer.DecodeAppliedState(s.Sequencer.Encode(nil))
	return next, err
}

// skipTrimmedFrames moves s to the start of r, from which only frames without records separate it. A trim removes those of a sealed
// segment before they are uploaded, together with all earlier records.
func (s *State) skipTrimmedFrames(ctx context.Context, r bucket.Range) error {
	r, err := s.stream.Bucket().CompleteRange(ctx, r)
	if err != nil {
		return err
	} else if r.Start.Offset != s.Extent.End.Offset {
		return fmt.Errorf("%w: no object has the records from offset %d to %d", bucket.ErrGap, s.Extent.End.Offset, r.Start.Offset)
	}
	s.Extent = store.Extent{Start: r.Start, End: r.Start}
	s.Sequencer.DropRecordsBefore(r.Start.Offset)
	return nil
}

var errReplayEnded = errors.New("the replay has reached its last frame")

// finish advances s over the following frames for which isIncluded is true, and begins another history.
func (s *State) finish(ctx context.Context, endByte uint64, isIncluded func(store.FrameInfo) bool) error {
	if s.raisedFirstOffset != 0 {
		s.Sequencer.ExpireKeysBefore(s.raisedFirstOffset)
	}
	if err := s.planKeys(ctx); err != nil {
		return err
	}
	replay, hasFrames := apply.StartReplay(s.State), false
	// A header waits for the frame after it, because no segment is empty.
	var header *store.FrameInfo
	addFrame := func(frame store.FrameInfo) error {
		switch {
		case !isIncluded(frame):
			return errReplayEnded
		case !frame.HasRecords && !frame.IsSeal:
			header = &frame
			return nil
		case header != nil:
			_ = replay.AddFrame(*header) // It fails only for records.
		}
		header, hasFrames = nil, true
		return replay.AddFrame(frame)
	}
	err := s.stream.ReadFrames(ctx, s.Extent.End, endByte, func(chunk store.Chunk) (err error) {
		_, visitErr := chunk.VisitFrames(func(frame store.FrameInfo) bool {
			err = addFrame(frame)
			return err == nil
		})
		return cmp.Or(err, visitErr)
	})
	if err != nil && !errors.Is(err, errReplayEnded) {
		return err
	}
	index := (s.Index>>indexShift + 1) << indexShift
	if hasFrames {
		s.State = replay.Finish(index)
	}
	s.Index, s.Term = index, raft.ComputeFirstTerm(uint64(s.stream.History.Generation)+1)
	if s.raisedFirstOffset != 0 {
		s.Sequencer.DropRecordsBefore(s.raisedFirstOffset)
	}
	s.Sequencer.FileRecentKeys(&s.LastKey)
	s.Sequencer.EndHistory()
	return nil
}

// beginAtEnd makes s a state whose replicas store no frame, and read all from the objects of its stream.
func (s *State) beginAtEnd() {
	end := s.Extent.End
	s.Extent.Start = end
	s.Sequencer.SetOrigin(s.stream.History.Generation, s.stream.History.Nonce,
		sequencer.UploadMark{Byte: end.Byte, Offset: end.Offset, Timestamp: end.Timestamp, Hash: end.Hash})
}

// BuildState returns the state that origin names, which must be among those of sources.
func BuildState(ctx context.Context, sources *Sources, origin *catalog.Origin) (*State, error) {
	stream, err := sources.openStream(ctx, origin)
	if err != nil {
		return nil, err
	}
	state, err := rebuildState(ctx, stream, origin)
	if err != nil {
		return nil, err
	}
	if origin.IsInPlace {
		state.beginAtEnd()
	}
	state.Configuration = raft.Configuration{Voters: slices.Sorted(slices.Values(origin.Voters))}
	return state, nil
}

// rebuildState repeats the plan's steps on stream, which is that of origin. The plan alone decides whether the records are complete.
func rebuildState(ctx context.Context, stream *bucket.Stream, origin *catalog.Origin) (*State, error) {
	state, err := loadBase(ctx, stream, origin)
	if err != nil {
		return nil, err
	}
	state.origin, state.raisedFirstOffset = origin, origin.FirstOffset
	if err := state.finish(ctx, origin.EndByte, func(store.FrameInfo) bool { return true }); err != nil {
		return nil, err
	}
	if hash := state.computeHash(); hash != origin.StateHash {
		return nil, fmt.Errorf("the restored state of log %d has the hash %x, and its plan %x", origin.LogID, hash, origin.StateHash)
	}
	return state, nil
}

// loadBase returns the state to which origin adds frames.
func loadBase(ctx context.Context, stream *bucket.Stream, origin *catalog.Origin) (state *State, err error) {
	if origin.CheckpointIndex == 0 && origin.Parent == nil {
		return loadBeginning(ctx, stream)
	} else if origin.CheckpointIndex == 0 {
		return continueParent(ctx, stream, origin)
	}
	err = fmt.Errorf("%w: the backup of cluster %s no longer has the planned state of its log %d", bucket.ErrGap, origin.ClusterID, origin.LogID)
	for _, base := range listCheckpoints(stream) {
		if base.CheckpointIndex == origin.CheckpointIndex && err != nil {
			state, err = history{stream: stream, parent: origin.Parent}.loadCheckpoint(ctx, base)
		}
	}
	return state, err
}

func continueParent(ctx context.Context, stream *bucket.Stream, origin *catalog.Origin) (*State, error) {
	previous, err := rebuildState(ctx, stream.Parent, origin.Parent)
	if err != nil {
		return nil, err
	}
	state, err := previous.continueIn(stream)
	for err == nil {
		endByte := stream.FindEndByte(state.Extent.End.Byte)
		next, isFound := stream.FindRangeAfter(endByte)
		if endByte >= origin.EndByte || !isFound {
			break
		}
		err = state.skipTrimmedFrames(ctx, next)
	}
	return state, err
}
