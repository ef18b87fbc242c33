package backup

import (
	"context"
	"fmt"
	"time"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

// segmentWorkerCount lets other logs pass one that uploads a long history.
const segmentWorkerCount = 2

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
	copier := s.newFrameCopier(local)
	for mark := s.progress.addCapture(c).uploads.Segment; c.mark.IsAfter(mark) && local.Leader(log) == s.member.NodeID(); {
		mark, err = copier.copyRange(ctx, c, getPosition(mark))
		if err != nil {
			return err, nil
		}
		if err := target.PutSegment(ctx, &copier.builder); err != nil {
			return nil, err
		}
		s.recordUpload(local, c, sequencer.Uploads{Segment: mark})
	}
	return nil, nil
}
