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

// State is the first state of a restored log.
type State struct {
	apply.State
	// FrameLoss, unless it is nil, is why ReadKeys could not read some records.
	FrameLoss error
	stream    *bucket.Stream
	// baseIndex is that of the uploaded checkpoint from which the state was built, or 0.
	baseIndex uint64
	keys      keyPlan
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

// verify reads all frames and key objects of s.
func (s *State) verify(ctx context.Context) error {
	start, err := s.FindRetainedStart(ctx)
	if err == nil {
		err = s.ReadFrames(ctx, start, func(store.Chunk) error { return nil })
	}
	if err == nil {
		err = s.verifyKeys(ctx)
	}
	return cmp.Or(err, s.FrameLoss)
}

func (s *State) computeHash() uint64 {
	return xxh3.Hash(s.Sequencer.Encode(store.AppendPosition(nil, s.Extent.End)))
}

// listCheckpoints returns the ranges of stream that have a checkpoint, the latest first.
func listCheckpoints(stream *bucket.Stream) []bucket.Range {
	ranges := slices.DeleteFunc(slices.Clone(stream.Ranges), func(r bucket.Range) bool { return r.CheckpointIndex == 0 })
	slices.SortStableFunc(ranges, func(a, b bucket.Range) int { return cmp.Compare(b.CheckpointIndex, a.CheckpointIndex) })
	return ranges
}

// loadCheckpoint returns the state in base, and fails with bucket.ErrGap if the listed objects lack some of its records.
func loadCheckpoint(ctx context.Context, source *bucket.Bucket, stream *bucket.Stream, base bucket.Range) (*State, error) {
	encoded, err := source.ReadCheckpoint(ctx, base)
	if err != nil {
		return nil, err
	}
	decoded, err := checkpoint.Decode(encoded)
	if err != nil {
		return nil, err
	}
	state := &State{stream: stream, baseIndex: decoded.Index}
	state.State, err = apply.DecodeState(decoded)
	if err != nil {
		return nil, err
	}
	state.minOpenHistoryID = state.Sequencer.Settings().MinOpenHistoryID
	return state, stream.CheckListedRanges(ctx, state.Sequencer.FirstOffset(), state.Extent.End)
}

// loadBeginning returns the state before the first frame of stream.
func loadBeginning(ctx context.Context, source *bucket.Bucket, stream *bucket.Stream) (*State, error) {
	first, err := source.CompleteRange(ctx, stream.Ranges[0])
	state := &State{stream: stream}
	state.Sequencer, state.Extent = &sequencer.AppliedState{}, store.Extent{Start: first.Start, End: first.Start}
	return state, err
}

var errReplayEnded = errors.New("the replay has reached its last frame")

// finish advances s over the following frames for which isIncluded is true, and begins another history.
func (s *State) finish(ctx context.Context, endByte uint64, isIncluded func(store.FrameInfo) bool) error {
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
	index := (s.baseIndex>>indexShift + 1) << indexShift
	if hasFrames {
		s.State = replay.Finish(index)
	}
	s.Index, s.Term = index, raft.ComputeFirstTerm(uint64(s.stream.History.Generation)+1)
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
	source := stream.Bucket()
	err = fmt.Errorf("%w: the backup of cluster %s no longer has the planned state of its log %d", bucket.ErrGap, origin.ClusterID, origin.LogID)
	var state *State
	if origin.CheckpointIndex == 0 {
		state, err = loadBeginning(ctx, source, stream)
	}
	for _, base := range listCheckpoints(stream) {
		if base.CheckpointIndex == origin.CheckpointIndex && err != nil {
			state, err = loadCheckpoint(ctx, source, stream, base)
		}
	}
	if err == nil {
		err = state.finish(ctx, origin.EndByte, func(store.FrameInfo) bool { return true })
	}
	if err != nil {
		return nil, err
	}
	if hash := state.computeHash(); hash != origin.StateHash {
		return nil, fmt.Errorf("the restored state of log %d has the hash %x, and its plan %x", origin.LogID, hash, origin.StateHash)
	}
	if origin.IsInPlace {
		state.beginAtEnd()
	}
	state.Configuration = raft.Configuration{Voters: slices.Sorted(slices.Values(origin.Voters))}
	return state, nil
}
