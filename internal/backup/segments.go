package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/engine"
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
		var err error
		for target := s.bucket.Load(); target != nil && err == nil && ctx.Err() == nil; target = s.bucket.Load() {
			log := s.progress.startSegment(time.Now())
			if log == 0 {
				break
			}
			err = s.uploadSegment(ctx, target, log)
			if errors.Is(err, engine.ErrUnknownLog) {
				err = nil
			} else if err != nil {
				err = fmt.Errorf("log_id=%d: %w", log, err)
			}
			s.progress.finishSegment(log, time.Now())
		}
		s.failures.recordResult(ctx, jobSegments, err)
	}
}

// uploadSegment puts all that log has applied since its last segment object into further ones.
func (s *Service) uploadSegment(ctx context.Context, target *bucket.Bucket, log ids.LogID) error {
	local := s.member.Node()
	if local == nil {
		return nil
	}
	c, err := captureLog(local, log)
	if c == nil {
		return err
	}
	copier := s.newFrameCopier(local)
	for mark := s.progress.addCapture(c).uploads.Segment; c.mark.IsAfter(mark) && local.Leader(log) == s.member.NodeID(); {
		mark, err = copier.copyRange(ctx, c, getPosition(mark))
		if err != nil {
			return err
		}
		if err := target.PutSegment(ctx, &copier.builder); err != nil {
			return err
		}
		s.recordUpload(local, c, sequencer.Uploads{Segment: mark})
	}
	return nil
}
