package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/objectstore"
)

const (
	// segmentWorkerCount lets other logs pass one that uploads a long history. The workers share objectMemory.segments.
	segmentWorkerCount = 4
	// segmentTurn is the time after which such a log leaves its worker to another.
	segmentTurn = 30 * time.Second
)

// requestSegments does not block.
func (s *Service) requestSegments() {
	for range segmentWorkerCount {
		select {
		case s.segmentRequests <- struct{}{}:
		default:
		}
	}
}

func (s *Service) uploadSegments(ctx context.Context) {
	for {
		select {
		case <-s.segmentRequests:
		case <-ctx.Done():
			return
		}
		s.failures.recordResult(ctx, jobSegments, s.uploadDueSegments(ctx))
	}
}

// uploadDueSegments tries each due log at most once. Only a failure of the object store ends it early.
func (s *Service) uploadDueSegments(ctx context.Context) error {
	startTime := time.Now()
	for target := s.bucket.Load(); target != nil && ctx.Err() == nil; target = s.bucket.Load() {
		log := s.progress.startSegment(startTime)
		if log == 0 {
			break
		}
		isComplete, readErr, storeErr := s.uploadSegment(ctx, target, log)
		s.progress.finishSegment(log, time.Now(), wrapReadError(log, readErr), isComplete)
		if storeErr != nil {
			return fmt.Errorf("log_id=%d: %w", log, storeErr)
		}
	}
	return s.progress.findReadError()
}

// uploadSegment puts all that log has applied since its last segment object into further ones.
func (s *Service) uploadSegment(ctx context.Context, target *bucket.Bucket, log ids.LogID) (isComplete bool, readErr, storeErr error) {
	local := s.member.Node()
	if local == nil {
		return false, nil, nil
	}
	c, err := captureLog(local, log)
	if c == nil {
		return false, err, nil
	}
	return s.putSegments(ctx, target, s.newFrameCopier(local), c, func() bool {
		return time.Since(c.time) > segmentTurn && s.progress.hasDueSegment(time.Now())
	})
}

// putSegments ends early if the node loses the leadership of the log, or if mustYield is true after an object. If the store's answer
// is unknown, the next upload of the log repeats the same objects, because longer ones would make them redundant.
func (s *Service) putSegments(
	ctx context.Context, target *bucket.Bucket, copier *frameCopier, c *capture, mustYield func() bool,
) (isComplete bool, readErr, storeErr error) {
	progress := s.progress.addCapture(c)
	upload := segmentUpload{
		Service: s, target: target, copier: copier, pipeline: newObjectPipeline(s.memory.segments, s.memory.total), mark: progress.uploads.Segment,
	}
	if progress.listedTerm != c.term {
		upload.mark, storeErr = s.adoptSegments(ctx, target, copier, c, upload.mark)
		if storeErr != nil {
			return false, nil, storeErr
		}
	}
	for _, source := range append(slices.Clip(progress.failedSegments), c) {
		for source.mark.IsAfter(upload.mark) && readErr == nil && storeErr == nil && copier.local.Leader(c.log) == s.member.NodeID() &&
			(len(upload.started) == 0 || source != c || !mustYield()) {
			readErr, storeErr = upload.startObject(ctx, source)
		}
	}
	storeErr = cmp.Or(upload.pipeline.finish(), storeErr)
	s.progress.updateProgress(c.log, c.history, func(p *logProgress) {
		p.failedSegments = nil
		if errors.Is(storeErr, objectstore.ErrUnknown) {
			unstarted := slices.DeleteFunc(slices.Clone(progress.failedSegments), func(o *capture) bool { return !o.mark.IsAfter(upload.mark) })
			p.failedSegments = slices.DeleteFunc(append(upload.started, unstarted...), func(o *capture) bool { return !o.mark.IsAfter(p.uploads.Segment) })
		}
	})
	return readErr == nil && storeErr == nil && !c.mark.IsAfter(upload.mark), readErr, storeErr
}

// segmentUpload is the state of one call of putSegments.
type segmentUpload struct {
	*Service
	target   *bucket.Bucket
	copier   *frameCopier
	pipeline *objectPipeline
	// started has a capture that repeats each started object. mark is the end of the last.
	started []*capture
	mark    sequencer.UploadMark
}

// startObject begins the upload of the next object of c.
func (u *segmentUpload) startObject(ctx context.Context, c *capture) (readErr, storeErr error) {
	// Tail objects that are behind get the memory of the concurrent ones.
	if u.isCatchingUp.Load() {
		if err := u.pipeline.waitForPuts(); err != nil {
			return nil, err
		}
	}
	sizeBytes := min(c.mark.Byte-u.mark.Byte+uint64(len(c.encoded))+1, uint64(u.copier.objectBytes))
	if err := u.pipeline.reserveMemory(ctx, int64(sizeBytes)); err != nil {
		return nil, err
	}
	mark, err := u.copier.copyRange(ctx, c, getPosition(u.mark))
	builder := u.copier.takeBuilder()
	if err != nil {
		return err, nil
	}
	// The collector and a restore rely on a segment object with a checkpoint having no gap before it.
	if mark.Index != 0 {
		if err := u.pipeline.waitForPuts(); err != nil {
			return nil, err
		}
	}
	object := c.limitToMark(mark)
	object.isOneObject = true
	u.started, u.mark = append(u.started, object), mark
	u.pipeline.startPut(func() error { return u.target.PutSegment(ctx, builder, c.nameNonce) },
		func() { u.recordUpload(u.copier.local, c, sequencer.Uploads{Segment: mark}) })
	return nil, nil
}
