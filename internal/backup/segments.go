package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/objectstore"
)

const (
	// segmentWorkerCount lets other logs pass one that uploads a long history.
	segmentWorkerCount = 2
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
		readErr, storeErr := s.uploadSegment(ctx, target, log)
		s.progress.finishSegment(log, time.Now(), wrapReadError(log, readErr))
		if storeErr != nil {
			return fmt.Errorf("log_id=%d: %w", log, storeErr)
		}
	}
	return s.progress.findReadError()
}

// uploadSegment puts all that log has applied since its last segment object into further ones.
func (s *Service) uploadSegment(ctx context.Context, target *bucket.Bucket, log ids.LogID) (readErr, storeErr error) {
	local := s.member.Node()
	if local == nil {
		return nil, nil
	}
	c, err := captureLog(local, log)
	if c == nil {
		return err, nil
	}
	_, readErr, storeErr = s.putSegments(ctx, target, s.newFrameCopier(local), c, func() bool {
		return time.Since(c.time) > segmentTurn && s.progress.hasDueSegment(time.Now())
	})
	return readErr, storeErr
}

// putSegments ends early if the node loses the leadership of the log, or if mustYield is true after an object.
func (s *Service) putSegments(
	ctx context.Context, target *bucket.Bucket, copier *frameCopier, c *capture, mustYield func() bool,
) (isComplete bool, readErr, storeErr error) {
	progress := s.progress.addCapture(c)
	mark, failed := progress.uploads.Segment, progress.failedSegment
	if progress.listedTerm != c.term {
		mark, storeErr = s.adoptSegments(ctx, target, copier, c, mark)
		if storeErr != nil {
			return false, nil, storeErr
		}
	}
	for c.mark.IsAfter(mark) && copier.local.Leader(c.log) == s.member.NodeID() {
		source := c
		if failed != nil && failed.mark.IsAfter(mark) {
			source, failed = failed, nil
		}
		mark, readErr, storeErr = s.putSegment(ctx, target, copier, source, mark)
		if readErr != nil || storeErr != nil {
			return false, readErr, storeErr
		}
		if mustYield() {
			break
		}
	}
	return !c.mark.IsAfter(mark), nil, nil
}

// putSegment uploads the object of c that follows start, and returns its mark. If the store's answer is unknown, the next upload of
// the log repeats that object, because a longer one would make it redundant.
func (s *Service) putSegment(
	ctx context.Context, target *bucket.Bucket, copier *frameCopier, c *capture, start sequencer.UploadMark,
) (mark sequencer.UploadMark, readErr, storeErr error) {
	mark, readErr = copier.copyRange(ctx, c, getPosition(start))
	if readErr == nil {
		storeErr = target.PutSegment(ctx, &copier.builder, c.nameNonce)
	}
	var failed *capture
	if errors.Is(storeErr, objectstore.ErrUnknown) {
		failed = c.limitToObject(mark)
	}
	s.progress.updateProgress(c.log, c.history, func(p *logProgress) { p.failedSegment = failed })
	if readErr == nil && storeErr == nil {
		s.recordUpload(copier.local, c, sequencer.Uploads{Segment: mark})
	}
	return mark, readErr, storeErr
}

// limitToObject returns a capture whose only object is that of c which has ended at mark.
func (c *capture) limitToObject(mark sequencer.UploadMark) *capture {
	limited := *c
	limited.mark, limited.isOneObject = mark, true
	if mark != c.mark {
		limited.encoded = nil
	}
	return &limited
}
