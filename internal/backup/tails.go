package backup

// This file uploads tail objects. A round first takes the frames that are in memory, so no backlog delays new records, and then reads
// older ones from the disk until the next round is due.

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// tailUploader is the state of one goroutine.
type tailUploader struct {
	*Service
	// lastReadLog is the last whose frames a round has read from the disk. The next round continues after it.
	lastReadLog ids.LogID
	// overdueLogs are those whose frames on the disk the last round has had no time for.
	overdueLogs map[ids.LogID]bool
}

// tailRound uploads what the led logs have applied since the last round, usually as one object.
type tailRound struct {
	*tailUploader
	*frameCopier
	target   *bucket.Bucket
	pipeline *objectPipeline
	// nextRoundTime ends the reads from the disk.
	nextRoundTime time.Time
	// ranges describes the content of the copier's object.
	ranges []tailRange
	// unkeptLogs need frames that are not in memory, in the order of their IDs.
	unkeptLogs []ids.LogID
	// logErr is the first failure that has concerned only one log.
	logErr error
}

type tailRange struct {
	capture *capture
	mark    sequencer.UploadMark
	// detachedStart, unless it is nil, is the start of the detachedTail that the range belongs to.
	detachedStart *store.Position
}

// newTailUploader returns a job that runs one tailRound.
func (s *Service) newTailUploader() func(context.Context, *bucket.Bucket) error {
	return (&tailUploader{Service: s}).uploadTails
}

func (u *tailUploader) uploadTails(ctx context.Context, target *bucket.Bucket) error {
	local := u.member.Node()
	if local == nil {
		return nil
	}
	round := &tailRound{
		tailUploader: u, frameCopier: u.newFrameCopier(local), target: target, pipeline: newObjectPipeline(u.memory.total),
		nextRoundTime: time.Now().Add(tailInterval),
	}
	local.StartUploadRound()
	select {
	case <-u.tiering.tailRequests.requests:
	default:
	}
	led := u.listLedLogs(local)
	u.progress.keepOnly(led)
	err := round.addKeptLogs(ctx, led)
	// The round has added the logs that are new to the table.
	u.progress.setRetentions(led)
	u.isCatchingUp.Store(len(round.unkeptLogs) > 0)
	err = round.finishObjects(ctx, err)
	u.requestSegments()
	if err == nil && len(round.unkeptLogs) > 0 {
		err = round.finishObjects(ctx, round.addUnkeptLogs(ctx))
		u.requestSegments()
	} else {
		u.overdueLogs = nil
	}
	return cmp.Or(err, round.logErr)
}

// finishObjects puts the last object unless err is set, and waits for all.
func (r *tailRound) finishObjects(ctx context.Context, err error) error {
	if err == nil {
		r.startObject(ctx)
	}
	return cmp.Or(r.pipeline.finish(), err)
}

func (r *tailRound) addKeptLogs(ctx context.Context, led map[ids.LogID]ledLog) error {
	for _, log := range slices.Sorted(maps.Keys(led)) {
		if r.progress.getProgress(log).settledIndex == led[log].appliedIndex {
			continue
		}
		if err := r.addKeptFrames(ctx, log); err != nil {
			return err
		}
	}
	return nil
}

// addKeptFrames uploads the frames of log that are in memory, and leaves the others to unkeptLogs or to segment objects. Like the
// other methods, it returns only the errors of the object store.
func (r *tailRound) addKeptFrames(ctx context.Context, log ids.LogID) error {
	c, progress := r.captureProgress(log)
	if c == nil {
		return nil
	}
	mark := progress.getContiguousEnd()
	isKept := r.local.FreeKeptFrames(log, mark.Byte)
	switch {
	case progress.isCovered(c, mark):
		r.settleLog(c, progress.uploads)
		return nil
	case isKept || mark.Byte == c.mark.Byte:
		return r.addRanges(ctx, tailRange{capture: c, mark: mark}, nil)
	}
	if !progress.awaitsSegments() {
		r.unkeptLogs = append(r.unkeptLogs, log)
	}
	if progress.hasBacklog() || progress.detached != nil || r.overdueLogs[log] {
		return r.addDetachedFrames(ctx, c, &progress)
	}
	return nil
}

// addDetachedFrames continues the log's detachedTail, or begins one with its first frame in memory.
func (r *tailRound) addDetachedFrames(ctx context.Context, c *capture, progress *logProgress) error {
	if detached := progress.detached; detached != nil {
		isKept := r.local.FreeKeptFrames(c.log, detached.end.Byte)
		if progress.isCovered(c, detached.end) {
			return nil
		} else if isKept || detached.end.Byte == c.mark.Byte {
			return r.addRanges(ctx, tailRange{capture: c, mark: detached.end, detachedStart: &detached.start}, nil)
		}
	}
	if start, found := r.local.FindKeptStart(c.log); found && start.Byte < c.mark.Byte {
		return r.addRanges(ctx, tailRange{capture: c, mark: createMark(start), detachedStart: &start}, nil)
	}
	return nil
}

// addUnkeptLogs reads at least one log or one object, and ends when the next round is due. Otherwise a busy disk would delay the other
// logs until their frames had left the memory too.
func (r *tailRound) addUnkeptLogs(ctx context.Context) error {
	firstIndex, _ := slices.BinarySearch(r.unkeptLogs, r.lastReadLog+1)
	logs := slices.Concat(r.unkeptLogs[firstIndex:], r.unkeptLogs[:firstIndex])
	r.overdueLogs = nil
	for index, log := range logs {
		r.lastReadLog = log
		if err := r.addUnkeptFrames(ctx, log); err != nil {
			return err
		}
		if r.isNextRoundDue() {
			r.overdueLogs = map[ids.LogID]bool{}
			for _, overdue := range logs[index:] {
				r.overdueLogs[overdue] = true
			}
			break
		}
	}
	return nil
}

func (r *tailRound) isNextRoundDue() bool {
	return len(r.tiering.tailRequests.requests) > 0 || !time.Now().Before(r.nextRoundTime)
}

// addUnkeptFrames continues the contiguous ranges of log, up to its detachedTail or else to its end.
func (r *tailRound) addUnkeptFrames(ctx context.Context, log ids.LogID) error {
	c, progress := r.captureProgress(log)
	if c == nil {
		return nil
	}
	if progress.hasBacklog() && progress.getContiguousEnd().Byte < c.former.EndByte {
		formerEnd, err := findFormerEnd(r.local, c)
		if err != nil {
			r.recordLogError(log, err)
			return nil
		}
		progress = r.recordUpload(r.local, c, sequencer.Uploads{Tail: createMark(formerEnd)})
	}
	mark := progress.getContiguousEnd()
	if progress.detached != nil {
		c = c.limitToMark(createMark(progress.detached.start))
	}
	if progress.history != c.history || !c.mark.IsAfter(mark) {
		return nil
	}
	return r.addRanges(ctx, tailRange{capture: c, mark: mark}, r.isNextRoundDue)
}

// captureProgress returns a nil capture if the log has nothing to upload, or cannot be read.
func (r *tailRound) captureProgress(log ids.LogID) (*capture, logProgress) {
	c, err := captureLog(r.local, log)
	if c == nil {
		r.recordLogError(log, err)
		return nil, logProgress{}
	}
	return c, r.progress.addCapture(c)
}

// addRanges adds the ranges of a capture that follow last. mustYield, unless it is nil, can end it after each object.
func (r *tailRound) addRanges(ctx context.Context, last tailRange, mustYield func() bool) (err error) {
	for c := last.capture; last.mark != c.mark; {
		if err := r.pipeline.reserveMemory(ctx, r.memory.objectBytes); err != nil {
			return err
		}
		last.mark, err = r.copyRange(ctx, c, getPosition(last.mark))
		if err != nil {
			r.recordLogError(c.log, err)
			return nil
		}
		r.ranges = append(r.ranges, last)
		if r.isFull() {
			r.startObject(ctx)
			if mustYield != nil && mustYield() {
				break
			}
		}
	}
	return nil
}

// settleLog repeats the entry for uploads until the log has it. Later rounds then skip the log until it applies another.
func (r *tailRound) settleLog(c *capture, uploads sequencer.Uploads) {
	if uploads.Tail != c.committed.Tail || uploads.Segment != c.committed.Segment {
		r.local.RecordUploads(c.log, c.history.Nonce, uploads)
		return
	}
	r.progress.updateProgress(c.log, c.history, func(p *logProgress) {
		if p.uploads.Segment == uploads.Segment {
			p.settledIndex = c.mark.Index
		}
	})
}

func (r *tailRound) recordLogError(log ids.LogID, err error) {
	r.logErr = cmp.Or(r.logErr, wrapReadError(log, err))
}

// startObject begins the upload of the copier's object, unless that has no range.
func (r *tailRound) startObject(ctx context.Context) {
	if len(r.ranges) == 0 {
		return
	}
	builder, ranges := r.takeBuilder(), r.ranges
	r.ranges = nil
	r.progress.recordSentRanges(ranges)
	var name string
	r.pipeline.startPut(func() (err error) {
		name, err = r.target.PutTail(ctx, r.member.NodeID(), builder)
		return err
	}, func() {
		r.ownTails.addTail(name, ranges)
		for _, uploaded := range ranges {
			r.acknowledgeRange(uploaded)
		}
	})
}

func (r *tailRound) acknowledgeRange(uploaded tailRange) {
	c := uploaded.capture
	if uploaded.detachedStart == nil {
		r.recordUpload(r.local, c, sequencer.Uploads{Tail: uploaded.mark})
	} else {
		r.progress.updateProgress(c.log, c.history, func(p *logProgress) { p.addDetachedRange(*uploaded.detachedStart, uploaded.mark) })
		r.recordUpload(r.local, c, sequencer.Uploads{}) // Segment objects may have closed the gap meanwhile.
	}
	r.local.FreeKeptFrames(c.log, uploaded.mark.Byte)
}
