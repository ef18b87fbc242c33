package backup

// This file uploads again what a lost or damaged tail object may have had.

import (
	"context"
	"fmt"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

// replaceTails requests segment objects for what the led ones of logs have only in tail objects. The segment objects of a log that
// copies a former history would come too late, so it repeats its tail objects.
func (s *Service) replaceTails(logs []ids.LogID) {
	for _, log := range logs {
		s.progress.updateProgress(log, s.progress.getProgress(log).history, func(p *logProgress) {
			p.tailEnd, p.detached = sequencer.UploadMark{}, nil
			switch {
			case !p.uploads.HasUncoveredTail():
			case p.isCopying():
				s.tailRepairs.Store(log, true)
			case p.requestedIndex < p.uploads.Tail.Index:
				s.tiering.replacedBytes.Add(p.uploads.Tail.Byte - p.uploads.Segment.Byte)
				p.requestedIndex = p.uploads.Tail.Index
			}
		})
	}
	s.requestSegments()
}

// repeatRequestedTails keeps the logs in s.tailRepairs that fail.
func (s *Service) repeatRequestedTails(ctx context.Context, target *bucket.Bucket) (err error) {
	for key := range s.tailRepairs.Range {
		log := key.(ids.LogID)
		s.tailRepairs.Delete(log)
		if logErr := s.repeatTails(ctx, target, log); logErr != nil {
			s.tailRepairs.Store(log, true)
			err = fmt.Errorf("log_id=%d: %w", log, logErr)
		}
	}
	return err
}

// repeatTails puts all that log has after its former history into tail objects. It records no mark.
func (s *Service) repeatTails(ctx context.Context, target *bucket.Bucket, log ids.LogID) error {
	local := s.member.Node()
	if local == nil {
		return nil
	}
	c, err := captureLog(local, log)
	if c == nil {
		return wrapReadError(log, err)
	}
	mark := c.committed.Segment
	if mark.Byte < c.former.EndByte {
		formerEnd, err := findFormerEnd(local, c)
		if err != nil {
			return wrapReadError(log, err)
		}
		mark = createMark(formerEnd)
	}
	for copier := s.newFrameCopier(local); c.mark.IsAfter(mark); {
		startByte := mark.Byte
		mark, err = copier.copyRange(ctx, c, getPosition(mark))
		if err != nil {
			return wrapReadError(log, err)
		}
		name, err := target.PutTail(ctx, s.member.NodeID(), &copier.builder)
		if err != nil {
			return err
		}
		s.ownTails.addTail(name, []tailRange{{capture: c, mark: mark}})
		s.tiering.replacedBytes.Add(mark.Byte - startByte)
	}
	return nil
}
