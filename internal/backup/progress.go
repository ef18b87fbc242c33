package backup

import (
	"cmp"
	"maps"
	"sync"
	"time"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

// A log gets segment objects once tail objects have segmentBytes of it, or data of bucket.SegmentAge. What arrives until
// the next round usually still fits into four objects.
const segmentBytes = 60 << 20

// logProgress is what a leader knows about the uploads of one log.
type logProgress struct {
	history bucket.History
	// uploads has the committed marks, and those of this node's acknowledged uploads.
	uploads sequencer.Uploads
	// endByte and formerByte are those of the last capture.
	endByte, formerByte uint64
	// retention is ledLog.retention in the last round of tail objects.
	retention sequencer.Retention
	// requestedOffset is the highest of Service.RequestSegment.
	requestedOffset uint64
	// unansweredIndex is that of the last checkpoint in a tail object whose upload has failed, but may have taken effect.
	unansweredIndex uint64
	// settledIndex is an applied index at which the log needs no tail object and no entry, or 0.
	settledIndex uint64
	// segmentTime is the earliest time of the next segment upload. isUploadingSegment excludes a concurrent one.
	segmentTime        time.Time
	isUploadingSegment bool
	// failedSegment, unless it is nil, has the object from uploads.Segment on whose upload may have taken effect, or may still do so.
	failedSegment *capture
	// listedTerm is the last term in which the node has looked for the unrecorded segment objects of former leaders.
	listedTerm uint64
	// readErr is why the last segment upload could not read the replica, or nil.
	readErr error
}

// isCopying reports whether the log's segment objects have yet to reach the end of those of a former history, or of its origin.
func (p *logProgress) isCopying() bool { return p.uploads.Segment.Byte < p.formerByte }

// hasBacklog reports whether so much is not uploaded that it goes straight into segment objects, and delays no other log. The new
// records of a restored log do not wait for the copy of its history.
func (p *logProgress) hasBacklog() bool {
	uploadedByte := p.uploads.GetEnd().Byte
	return p.endByte > uploadedByte+segmentBytes && (!p.isCopying() || uploadedByte < p.formerByte)
}

func (p *logProgress) needsSegment(now time.Time, limitBytes uint64) bool {
	if p.isUploadingSegment || now.Before(p.segmentTime) {
		return false
	}
	// Retention waits for segment objects, so they come when half of it has passed.
	limitBytes = min(cmp.Or(p.retention.MaxBytes, 2*segmentBytes)/2, cmp.Or(limitBytes, segmentBytes), segmentBytes)
	maxAge := min(cmp.Or(p.retention.MaxAge, 2*bucket.SegmentAge)/2, bucket.SegmentAge)
	// A step of the wall clock can only move the upload.
	isOld := now.Sub(time.Unix(0, p.uploads.TailStartTime)).Abs() >= maxAge
	return p.isCopying() || p.endByte > p.uploads.Segment.Byte+limitBytes || (p.uploads.HasUncoveredTail() && isOld) ||
		p.requestedOffset > p.uploads.Segment.Offset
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
	progress.endByte, progress.formerByte = max(progress.endByte, c.mark.Byte), c.formerByte
	return *progress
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

// startSegment returns a log that needs a segment upload, or 0. A log with a backlog goes first, because no tail object has its
// records, and of those the smallest. The caller ends the upload with finishSegment.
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

// finishSegment keeps a log whose uploads fail from excluding the others.
func (t *progressTable) finishSegment(log ids.LogID, now time.Time, readErr error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if progress := t.logs[log]; progress != nil {
		progress.isUploadingSegment, progress.segmentTime = false, now.Add(tailInterval/2)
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
