package backup

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// A log gets segment objects once tail objects have segmentBytes of it, or data of bucket.SegmentAge. What arrives until
// the next round usually still fits into four objects.
const segmentBytes = 60 << 20

// inheritedTailAge is how long a leader leaves records only in the tail objects of a former leader or process, which no audit checks.
// It lets a failover or a restart pass first.
const inheritedTailAge = time.Minute

// detachedTail describes tail ranges that follow a gap, so that new records need not wait for a backlog. No mark counts them until other
// objects have closed the gap. A value never changes.
type detachedTail struct {
	start store.Position
	end   sequencer.UploadMark
	// checkpoint is the last of its marks that has one, or the zero value.
	checkpoint sequencer.UploadMark
}

// logProgress is what a leader knows about the uploads of one log.
type logProgress struct {
	history bucket.History
	// uploads has the committed marks, and those of this node's acknowledged uploads.
	uploads sequencer.Uploads
	// tailEnd is how far tail objects continue the marks without a checkpoint. detached is nil, or begins after all of them.
	tailEnd  sequencer.UploadMark
	detached *detachedTail
	// These are of the last capture.
	term, endIndex, endByte, formerByte uint64
	// retention is ledLog.retention in the last round of tail objects.
	retention sequencer.Retention
	// requestedOffset is the highest of Service.RequestSegment.
	requestedOffset uint64
	// requestedIndex is the lowest index that the checkpoint of the next segment object must have. inheritedIndex is the same, from
	// inheritedTime on.
	requestedIndex, inheritedIndex uint64
	inheritedTime                  time.Time
	// hasInheritedTails means that a former leader or process has recorded tail objects, which this one has not repeated.
	hasInheritedTails bool
	// sentIndex is that of the last checkpoint in a tail object, whatever has become of its upload.
	sentIndex uint64
	// settledIndex is an applied index at which the log needs no tail object and no entry, or 0.
	settledIndex uint64
	// segmentTime precedes the next segment upload. isUploadingSegment excludes a concurrent one.
	segmentTime        time.Time
	isUploadingSegment bool
	// failedSegments has the objects from uploads.Segment on whose uploads may have taken effect, or may still do so.
	failedSegments []*capture
	// listedTerm is the last term in which the node has looked for the unrecorded segment objects of former leaders.
	listedTerm uint64
	// readErr is why the last segment upload could not read the replica, or nil.
	readErr error
}

// isCopying reports whether the log's segment objects have yet to reach the end of those of a former history, or of its origin.
func (p *logProgress) isCopying() bool { return p.uploads.Segment.Byte < p.formerByte }

// getContiguousEnd returns how far the objects reach without a gap.
func (p *logProgress) getContiguousEnd() sequencer.UploadMark {
	if end := p.uploads.GetEnd(); !p.tailEnd.IsAfter(end) {
		return end
	}
	return p.tailEnd
}

// hasBacklog reports whether the frames after getContiguousEnd that no object has are enough for segment objects.
func (p *logProgress) hasBacklog() bool {
	endByte := p.endByte
	if p.detached != nil {
		endByte = p.detached.start.Byte
	}
	return endByte > p.getContiguousEnd().Byte+segmentBytes
}

// awaitsSegments reports whether segment objects alone take the backlog, which uploads it only once. Tail objects do if those have
// much to upload before it.
func (p *logProgress) awaitsSegments() bool {
	return p.hasBacklog() && !p.isCopying() && p.getContiguousEnd().Byte <= p.uploads.Segment.Byte+segmentBytes
}

// isCovered reports whether the objects up to mark restore the state of c, even if every later upload has taken effect.
func (p *logProgress) isCovered(c *capture, mark sequencer.UploadMark) bool {
	return c.isCoveredBy(mark) && (mark.Index >= p.sentIndex || !c.mark.IsAfter(mark))
}

// addMarks keeps sequencer.Uploads.GetRestorableEnd at a checkpoint without a gap before it (H10).
func (p *logProgress) addMarks(marks sequencer.Uploads, now time.Time) {
	if marks.Tail.Index == 0 {
		if marks.Tail.IsAfter(p.tailEnd) {
			p.tailEnd = marks.Tail
		}
		marks.Tail = sequencer.UploadMark{}
	}
	if marks.Segment.Index == 0 && marks.Segment.IsAfter(p.uploads.Segment) {
		marks.Tail = p.uploads.GetRestorableEnd()
	}
	p.uploads, p.settledIndex = p.uploads.Merge(marks, now.UnixNano()), 0
	p.attachTail(now)
}

// attachTail moves the marks over the detachedTail once the gap before it is closed.
func (p *logProgress) attachTail(now time.Time) {
	if detached := p.detached; detached != nil && detached.start.Byte <= p.getContiguousEnd().Byte {
		p.detached = nil
		p.addMarks(sequencer.Uploads{Tail: detached.checkpoint}, now)
		p.addMarks(sequencer.Uploads{Tail: detached.end}, now)
	}
}

// addDetachedRange replaces a detachedTail with another start.
func (p *logProgress) addDetachedRange(start store.Position, end sequencer.UploadMark) {
	detached := detachedTail{start: start, end: end}
	if end.Index != 0 {
		detached.checkpoint = end
	} else if p.detached != nil && p.detached.start == start {
		detached.checkpoint = p.detached.checkpoint
	}
	p.detached = &detached
}

func (p *logProgress) needsSegment(now time.Time, limitBytes uint64) bool {
	if p.isUploadingSegment || !now.After(p.segmentTime) {
		return false
	}
	// Retention waits for segment objects, so they come when half of it has passed.
	limitBytes = min(cmp.Or(p.retention.MaxBytes, 2*segmentBytes)/2, cmp.Or(limitBytes, segmentBytes), segmentBytes)
	maxAge := min(cmp.Or(p.retention.MaxAge, 2*bucket.SegmentAge)/2, bucket.SegmentAge)
	// A step of the wall clock can only move the upload.
	isOld := now.Sub(time.Unix(0, p.uploads.TailStartTime)).Abs() >= maxAge
	isDue := func(index uint64) bool { return p.uploads.Segment.Index < index && index <= p.endIndex }
	isRequested := p.requestedOffset > p.uploads.Segment.Offset || isDue(p.requestedIndex) || (isDue(p.inheritedIndex) && !now.Before(p.inheritedTime))
	return p.isCopying() || p.endByte > p.uploads.Segment.Byte+limitBytes || (p.uploads.HasUncoveredTail() && isOld) || isRequested
}

// progressTable has the logs that the node leads.
type progressTable struct {
	// segmentLimitBytes, unless it is 0, lowers segmentBytes, so that small segments can be evicted soon.
	segmentLimitBytes uint64

	mutex sync.Mutex
	logs  map[ids.LogID]*logProgress
}

// getProgress returns a copy of the progress of log, or the zero value.
func (t *progressTable) getProgress(log ids.LogID) logProgress {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if progress := t.logs[log]; progress != nil {
		return *progress
	}
	return logProgress{}
}

// updateProgress calls change unless log has left the table or history, and returns the result.
func (t *progressTable) updateProgress(log ids.LogID, history bucket.History, change func(*logProgress)) logProgress {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	progress := t.logs[log]
	if progress == nil || progress.history != history {
		return logProgress{}
	}
	change(progress)
	return *progress
}

// addCapture merges what the log has committed into its progress, and returns the result.
func (t *progressTable) addCapture(c *capture) logProgress {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	progress := t.logs[c.log]
	if progress == nil || progress.history != c.history {
		progress = &logProgress{history: c.history, uploads: c.committed}
		t.logs[c.log] = progress
	}
	progress.uploads = progress.uploads.Merge(c.committed, c.time.UnixNano())
	if progress.term != c.term && progress.uploads.HasUncoveredTail() {
		progress.inheritedIndex, progress.inheritedTime = cmp.Or(progress.uploads.Tail.Index, c.mark.Index), c.time.Add(inheritedTailAge)
		// The first mark of a restored log is the end of its origin, and names no tail object.
		progress.hasInheritedTails = progress.uploads.Tail.Index != 0
	}
	progress.term, progress.formerByte = c.term, c.former.EndByte
	progress.endIndex, progress.endByte = max(progress.endIndex, c.mark.Index), max(progress.endByte, c.mark.Byte)
	progress.attachTail(c.time)
	return *progress
}

// recordSentRanges precedes the upload of the tail object that has ranges.
func (t *progressTable) recordSentRanges(ranges []tailRange) {
	for _, sent := range ranges {
		t.updateProgress(sent.capture.log, sent.capture.history, func(p *logProgress) { p.sentIndex = max(p.sentIndex, sent.mark.Index) })
	}
}

// takeInheritedCopies returns each log once per term that still copies a former history at its inheritedTime.
func (t *progressTable) takeInheritedCopies(now time.Time) (logs []ids.LogID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for log, progress := range t.logs {
		if progress.hasInheritedTails && progress.isCopying() && !now.Before(progress.inheritedTime) {
			progress.hasInheritedTails, logs = false, append(logs, log)
		}
	}
	return logs
}

func (t *progressTable) listLogs() []ids.LogID {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Keys(t.logs))
}

// keepOnly forgets the logs that are not in led.
func (t *progressTable) keepOnly(led map[ids.LogID]ledLog) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.logs, func(log ids.LogID, _ *logProgress) bool { return led[log] == ledLog{} })
}

// setRetentions copies the retention of each log from led.
func (t *progressTable) setRetentions(led map[ids.LogID]ledLog) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for log, progress := range t.logs {
		progress.retention = led[log].retention
	}
}

// startSegment returns a log that needs a segment upload, or 0. A log with a backlog goes first, because a restore would lack
// records of it, and of those the smallest. The caller ends the upload with finishSegment.
func (t *progressTable) startSegment(now time.Time) (selected ids.LogID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var best *logProgress
	for log, progress := range t.logs {
		if !progress.needsSegment(now, t.segmentLimitBytes) {
			continue
		}
		if best == nil || (progress.hasBacklog() && (!best.hasBacklog() ||
			progress.endByte-progress.uploads.Segment.Byte < best.endByte-best.uploads.Segment.Byte)) {
			selected, best = log, progress
		}
	}
	if best != nil {
		best.isUploadingSegment = true
	}
	return selected
}

// hasDueSegment reports whether startSegment would return a log.
func (t *progressTable) hasDueSegment(now time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, progress := range t.logs {
		if progress.needsSegment(now, t.segmentLimitBytes) {
			return true
		}
	}
	return false
}

// finishSegment keeps a log whose uploads fail from excluding the others, and one that is requested often from getting small objects.
func (t *progressTable) finishSegment(log ids.LogID, now time.Time, readErr error, isComplete bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if progress := t.logs[log]; progress != nil {
		progress.isUploadingSegment, progress.segmentTime = false, now.Add(tailInterval/2)
		if isComplete && progress.endByte > progress.uploads.Segment.Byte+segmentBytes {
			progress.segmentTime = now
		}
		progress.readErr = readErr
	}
}

// findReadError returns the readErr of any log that has one, or nil.
func (t *progressTable) findReadError() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, progress := range t.logs {
		if progress.readErr != nil {
			return progress.readErr
		}
	}
	return nil
}
