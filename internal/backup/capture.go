package backup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/backup/objectsource"
	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/storage/apply"
	"github.com/saltmarsh/weir/internal/storage/engine"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// ledLog is the state of a user log on its leader. It is never the zero value.
type ledLog struct {
	term, appliedIndex uint64
	// nextOffset, uploadedOffset and retention are committed. On a full disk, apply may never reach their entries.
	nextOffset, uploadedOffset uint64
	retention                  sequencer.Retention
	keyUpload                  sequencer.KeyUpload
	firstOffset                uint64
}

// lacksKeyObjects reports whether a new history has yet to upload the keys of removed records, which no frame can supply.
func (l ledLog) lacksKeyObjects() bool {
	return l.keyUpload.Start < min(l.keyUpload.End, l.firstOffset)
}

func (s *Service) listLedLogs(local *node.Node) map[ids.LogID]ledLog {
	var logs []ids.LogID
	for log := range local.IterateLogs {
		if log != ids.CatalogLog && local.Leader(log) == s.member.NodeID() {
			logs = append(logs, log)
		}
	}
	led := make(map[ids.LogID]ledLog, len(logs))
	if len(logs) > 0 {
		local.VisitStatuses(logs, func(log ids.LogID, status replica.Status) {
			led[log] = ledLog{
				status.Term, status.AppliedIndex, status.NextOffset, status.UploadedOffset, status.Settings.Retention, status.KeyUpload, status.FirstOffset,
			}
		})
	}
	return led
}

// capture is the applied state of a log at one time.
type capture struct {
	log     ids.LogID
	history bucket.History
	term    uint64
	time    time.Time
	encoded []byte
	// nameNonce is the random number in the names of its segment objects. isOneObject lifts the limit on their size.
	nameNonce   uint32
	isOneObject bool
	// mark is what the log reaches once this state is uploaded, and committed is what its entries have recorded.
	mark                  sequencer.UploadMark
	committed             sequencer.Uploads
	firstOffset, keyFloor uint64
	// former has the objects of another history that the log depends on, or is the zero value.
	former sequencer.UploadedHistory
	// unapplied has the last frames, if the replica's store lacks them.
	unapplied store.Chunk
}

// captureLog returns nil until the log's present history has begun. Before that entry, the state may be a part of two streams.
func captureLog(local *node.Node, log ids.LogID) (*capture, error) {
	saved, err := local.CaptureCheckpoint(log)
	if err != nil {
		return nil, err
	}
	return decodeCapture(log, saved)
}

func decodeCapture(log ids.LogID, saved checkpoint.Checkpoint) (*capture, error) {
	state, err := apply.DecodeState(saved)
	if err != nil || !state.Sequencer.HasHistory(state.Term) {
		return nil, err
	}
	if state.Sequencer.ForgetIdleProducers() {
		saved = state.CreateCheckpoint()
	}
	c := &capture{
		log: log, history: bucket.History{Generation: raft.GetTermGeneration(state.Term), Nonce: state.Sequencer.HistoryNonce()},
		term: state.Term, nameNonce: rand.Uint32(), time: time.Now(), encoded: checkpoint.Append(nil, &saved), mark: createMark(state.Extent.End),
		committed: state.Sequencer.Uploads(), firstOffset: state.Sequencer.FirstOffset(), former: state.Sequencer.FormerUploads(),
	}
	c.keyFloor = state.Sequencer.KeyFloor()
	c.mark.Index, c.mark.StateHash = state.Index, state.Sequencer.ComputeUploadHash()
	return c, nil
}

// wrapReadError returns nil if err is nil, or if the replica of log has been deleted and so needs no upload.
func wrapReadError(log ids.LogID, err error) error {
	if err == nil || errors.Is(err, engine.ErrUnknownLog) {
		return nil
	}
	return fmt.Errorf("read log_id=%d: %w", log, err)
}

func createMark(p store.Position) sequencer.UploadMark {
	return sequencer.UploadMark{Byte: p.Byte, Offset: p.Offset, Timestamp: p.Timestamp, Hash: p.Hash}
}

func getPosition(m sequencer.UploadMark) store.Position {
	return store.Position{Byte: m.Byte, Offset: m.Offset, Timestamp: m.Timestamp, Hash: m.Hash}
}

// limitToMark returns a capture that ends at mark, which has no checkpoint unless it is c.mark.
func (c *capture) limitToMark(mark sequencer.UploadMark) *capture {
	limited := *c
	limited.mark = mark
	if mark != c.mark {
		limited.encoded = nil
	}
	return &limited
}

// findFormerEnd returns a position of the local replica up to which the objects of c.former have the retained records.
func findFormerEnd(local *node.Node, c *capture) (store.Position, error) {
	// A segment header may lie between their end and the next record, so the search is for their last record.
	extent, err := local.FindRetainedSegment(c.log, max(c.former.EndOffset, 1)-1, c.former.EndByte)
	if err == nil && extent.Start.Byte > c.former.EndByte && extent.Start.Offset > c.firstOffset {
		err = fmt.Errorf("%w: the replica has no records from offset %d to %d", store.ErrNotLocal, c.former.EndOffset, extent.Start.Offset)
	}
	return extent.Start, err
}

// isCoveredBy reports whether the objects up to uploaded restore as much as c would. The entry that records an upload raises
// the index, and must not cause another.
func (c *capture) isCoveredBy(uploaded sequencer.UploadMark) bool {
	return !c.mark.IsAfter(uploaded) || (uploaded.Byte == c.mark.Byte && uploaded.StateHash == c.mark.StateHash)
}

// frameCopier moves frames from the local replicas into one object at a time.
type frameCopier struct {
	local       *node.Node
	objects     *objectsource.Source
	builder     bucket.Builder
	objectBytes int
	buffer      []byte
}

func (s *Service) newFrameCopier(local *node.Node) *frameCopier {
	return &frameCopier{local: local, objects: s.tiering.Source, objectBytes: int(s.memory.objectBytes)}
}

// takeBuilder returns the object, and begins another.
func (f *frameCopier) takeBuilder() *bucket.Builder {
	builder := f.builder
	f.builder = bucket.Builder{}
	return &builder
}

func (f *frameCopier) isFull() bool { return f.builder.Size() >= f.objectBytes }

// copyRange adds one range of c, from position from, until the object is full. It returns the range's mark, which is c.mark
// once the range has the checkpoint.
func (f *frameCopier) copyRange(ctx context.Context, c *capture, from store.Position) (sequencer.UploadMark, error) {
	for isFirst := true; isFirst || (from.Byte < c.mark.Byte && (c.isOneObject || !f.isFull())); isFirst = false {
		chunk, err := f.readChunk(ctx, c, from)
		// The log may have trimmed records while it had no backup. An internal log always does.
		if err == nil && chunk.Start != from && (chunk.Start.Offset > c.firstOffset || chunk.Start.Byte > c.mark.Byte) {
			err = fmt.Errorf("%w: the replica has no records from offset %d to %d", store.ErrTrimmed, from.Offset, chunk.Start.Offset)
		}
		if err != nil {
			return sequencer.UploadMark{}, err
		}
		if chunk.Start != from && !isFirst {
			break // A range has no gap.
		}
		if remainingBytes := min(c.mark.Byte-chunk.End.Byte, uint64(max(f.objectBytes-f.builder.Size(), 0))); isFirst && remainingBytes > 0 {
			f.builder.Grow(len(chunk.Frames) + int(remainingBytes+remainingBytes/32))
		}
		f.builder.AddFrames(c.log, c.history, c.time, chunk)
		from = chunk.End
	}
	if from.Byte < c.mark.Byte {
		return createMark(from), nil
	}
	f.builder.AddCheckpoint(c.mark.Index, c.encoded)
	return c.mark, nil
}

// readChunk returns frames from position from on, up to the end of c at most.
func (f *frameCopier) readChunk(ctx context.Context, c *capture, from store.Position) (store.Chunk, error) {
	if from.Byte >= c.mark.Byte {
		return store.Chunk{Start: from, End: from}, nil
	}
	if len(c.unapplied.Frames) > 0 && from.Byte >= c.unapplied.Start.Byte {
		return store.Chunk{Start: from, End: c.unapplied.End, Frames: c.unapplied.Frames[from.Byte-c.unapplied.Start.Byte:]}, nil
	}
	sizeBytes := int(min(c.mark.Byte-from.Byte+exportMarginBytes, bucket.ChunkBytes, uint64(f.objectBytes)))
	if cap(f.buffer) < sizeBytes {
		f.buffer = make([]byte, sizeBytes)
	}
	chunk, err := f.local.ExportFrames(ctx, c.log, from, f.buffer[:0:sizeBytes])
	// A new history copies the evicted records from the objects of the former one.
	if (err == nil && chunk.Start != from && chunk.Start.Offset > c.firstOffset) || errors.Is(err, store.ErrNotLocal) || errors.Is(err, store.ErrCorrupt) {
		if uploaded, objectErr := f.objects.ReadChunk(ctx, c.log, from); objectErr == nil {
			chunk, err = uploaded, nil
		} else {
			err = errors.Join(err, objectErr)
		}
	}
	if err == nil && chunk.Start.Byte <= c.mark.Byte && chunk.End.Byte > c.mark.Byte {
		chunk.Frames, chunk.End = chunk.Frames[:c.mark.Byte-chunk.Start.Byte], getPosition(c.mark)
	} else if err == nil && chunk.End == from {
		err = fmt.Errorf("the replica ends at stream byte %d, before its captured state at %d", from.Byte, c.mark.Byte)
	}
	return chunk, err
}

// exportMarginBytes lets a direct read align both its ends, and still return all frames.
const exportMarginBytes = 16 << 10

// recordUpload adds the marks of an acknowledged upload of c to the log's progress, proposes their entry, and returns the progress.
func (s *Service) recordUpload(local *node.Node, c *capture, marks sequencer.Uploads) logProgress {
	progress := s.progress.updateProgress(c.log, c.history, func(p *logProgress) { p.addMarks(marks, time.Now()) })
	// A node that has lost the leadership proposes nothing, and the next leader repeats the upload.
	local.RecordUploads(c.log, c.history.Nonce, progress.uploads)
	return progress
}
