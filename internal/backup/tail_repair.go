package backup

// This file uploads again what a lost or damaged tail object may have had.

import (
	"cmp"
	"context"
	"fmt"
	"time"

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

// requestInheritedTails does for the logs that copy a former history what logProgress.inheritedIndex does for the others.
func (s *Service) requestInheritedTails() {
	for _, log := range s.progress.takeInheritedCopies(time.Now()) {
		s.tailRepairs.Store(log, true)
	}
}

// repeatRequestedTails keeps the logs in s.tailRepairs that fail, and that the node still leads.
func (s *Service) repeatRequestedTails(ctx context.Context, target *bucket.Bucket) error {
	var logs []ids.LogID
	for key := range s.tailRepairs.Range {
		s.tailRepairs.Delete(key)
		if log := key.(ids.LogID); s.progress.getProgress(log).term != 0 {
			logs = append(logs, log)
		}
	}
	failedLogs, err := s.repeatTails(ctx, target, logs)
	for _, log := range failedLogs {
		s.tailRepairs.Store(log, true)
	}
	return err
}

// repeatTails puts all that logs have after their former histories into tail objects, which they share. It records no mark.
func (s *Service) repeatTails(ctx context.Context, target *bucket.Bucket, logs []ids.LogID) (failedLogs []ids.LogID, err error) {
	local := s.member.Node()
	if local == nil || len(logs) == 0 {
		return nil, nil
	}
	repeater := tailRepeater{Service: s, frameCopier: s.newFrameCopier(local), target: target}
	for index, log := range logs {
		readErr, storeErr := repeater.addLog(ctx, log)
		if storeErr == nil && index == len(logs)-1 {
			storeErr = repeater.putObject(ctx)
		}
		if logErr := wrapReadError(log, readErr); logErr != nil {
			failedLogs, err = append(failedLogs, log), cmp.Or(err, logErr)
		}
		if storeErr != nil {
			for _, unsaved := range repeater.ranges {
				failedLogs = append(failedLogs, unsaved.capture.log)
			}
			return append(failedLogs, logs[index+1:]...), fmt.Errorf("repeat the tail objects of log_id=%d: %w", repeater.ranges[0].capture.log, storeErr)
		}
	}
	return failedLogs, err
}

// tailRepeater is the state of one call of repeatTails.
type tailRepeater struct {
	*Service
	*frameCopier
	target *bucket.Bucket
	// ranges describes the content of the copier's object. A failed putObject keeps it.
	ranges []tailRange
}

// addLog puts each object that becomes full.
func (r *tailRepeater) addLog(ctx context.Context, log ids.LogID) (readErr, storeErr error) {
	c, err := captureLog(r.local, log)
	if c == nil {
		return err, nil
	}
	mark := c.committed.Segment
	if mark.Byte < c.former.EndByte {
		formerEnd, err := findFormerEnd(r.local, c)
		if err != nil {
			return err, nil
		}
		mark = createMark(formerEnd)
	}
	for c.mark.IsAfter(mark) && storeErr == nil {
		startByte := mark.Byte
		mark, err = r.copyRange(ctx, c, getPosition(mark))
		if err != nil {
			return err, nil
		}
		r.ranges = append(r.ranges, tailRange{capture: c, mark: mark})
		r.tiering.replacedBytes.Add(mark.Byte - startByte)
		if r.isFull() {
			storeErr = r.putObject(ctx)
		}
	}
	return nil, storeErr
}

func (r *tailRepeater) putObject(ctx context.Context) error {
	if len(r.ranges) == 0 {
		return nil
	}
	r.progress.recordSentRanges(r.ranges)
	name, err := r.target.PutTail(ctx, r.member.NodeID(), &r.builder)
	if err == nil {
		r.ownTails.addTail(name, r.ranges)
		r.ranges = nil
	}
	return err
}
