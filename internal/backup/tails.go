package backup

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

// tailUploader is the state of one goroutine.
type tailUploader struct {
	*Service
	// lastReadLog is the last whose frames a round has read from the disk. The next round continues after it.
	lastReadLog ids.LogID
}

// tailRound uploads what the led logs have applied since the last round, usually as one object.
type tailRound struct {
	*tailUploader
	*frameCopier
	target *bucket.Bucket
	// ranges describes the content of the copier's object.
	ranges []tailRange
	// unkeptLogs have new frames that are not in memory, in the order of their IDs.
	unkeptLogs []ids.LogID
	// logErr is the first failure that has concerned only one log.
	logErr error
}

type tailRange struct {
	capture *capture
	mark    sequencer.UploadMark
}

// newTailUploader returns a job that runs one tailRound.
func (s *Service) newTailUploader() func(context.Context, *bucket.Bucket) error {
	return (&tailUploader{Service: s}).uploadTails
}

// requestTails starts the next round early. It does not block.
func (s *Service) requestTails() {
	select {
	case s.tailRequests <- struct{}{}:
	default:
	}
}

func (u *tailUploader) uploadTails(ctx context.Context, target *bucket.Bucket) error {
	local, startTime := u.member.Node(), time.Now()
	if local == nil {
		return nil
	}
	defer u.requestSegments()
	local.StartUploadRound()
	select {
	case <-u.tailRequests:
	default:
	}
	led := u.listLedLogs(local)
	u.progress.keepOnly(led)
	// The round adds the logs that are new to the table.
	defer u.progress.setRetentions(led)
	round := &tailRound{tailUploader: u, frameCopier: u.newFrameCopier(local), target: target}
	for _, log := range slices.Sorted(maps.Keys(led)) {
		if u.progress.getProgress(log).settledIndex == led[log].appliedIndex {
			continue
		}
		if err := round.addLog(ctx, log, false); err != nil {
			return err
		}
	}
	if err := round.putObject(ctx); err != nil {
		return err
	}
	return cmp.Or(round.uploadUnkeptLogs(ctx, startTime.Add(tailInterval)), round.logErr)
}

// uploadUnkeptLogs reads at least one log, and ends when the next round is due. Otherwise a busy disk would delay the other logs until
// their frames had left the memory too.
func (r *tailRound) uploadUnkeptLogs(ctx context.Context, nextRoundTime time.Time) error {
	firstIndex, _ := slices.BinarySearch(r.unkeptLogs, r.lastReadLog+1)
	for _, log := range slices.Concat(r.unkeptLogs[firstIndex:], r.unkeptLogs[:firstIndex]) {
		r.lastReadLog = log
		r.local.ResumeKeptFrames(log) // The log then has every frame after the capture.
		if err := r.addLog(ctx, log, true); err != nil {
			return err
		}
		if len(r.tailRequests) > 0 || !time.Now().Before(nextRoundTime) {
			break
		}
	}
	return r.putObject(ctx)
}

// addLog returns only the errors of the object store. Unless mayRead, it leaves a log whose new frames are not in memory to unkeptLogs.
func (r *tailRound) addLog(ctx context.Context, log ids.LogID, mayRead bool) error {
	c, err := captureLog(r.local, log)
	if c == nil {
		r.recordLogError(log, err)
		return nil
	}
	progress := r.progress.addCapture(c)
	mark := progress.uploads.GetEnd()
	isKept := r.local.FreeKeptFrames(log, mark.Byte)
	if c.isCoveredBy(mark) && mark.Index >= progress.unansweredIndex {
		r.settleLog(c, progress.uploads)
		return nil
	} else if !isKept && !mayRead && mark.Byte < c.mark.Byte && !progress.hasBacklog() {
		r.unkeptLogs = append(r.unkeptLogs, log)
		return nil
	}
	for !progress.hasBacklog() && mark != c.mark {
		mark, err = r.copyRange(ctx, c, getPosition(mark))
		if err != nil {
			r.recordLogError(log, err)
			return nil
		}
		r.ranges = append(r.ranges, tailRange{capture: c, mark: mark})
		if r.isFull() {
			if err := r.putObject(ctx); err != nil {
				return err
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

func (r *tailRound) putObject(ctx context.Context) error {
	if len(r.ranges) == 0 {
		return nil
	}
	if err := r.target.PutTail(ctx, r.member.NodeID(), &r.builder); err != nil {
		for _, failed := range r.ranges {
			r.progress.updateProgress(failed.capture.log, failed.capture.history, func(p *logProgress) {
				p.unansweredIndex = max(p.unansweredIndex, failed.mark.Index)
			})
		}
		return err
	}
	for _, uploaded := range r.ranges {
		r.recordUpload(r.local, uploaded.capture, sequencer.Uploads{Tail: uploaded.mark})
		r.local.FreeKeptFrames(uploaded.capture.log, uploaded.mark.Byte)
	}
	r.ranges = nil
	return nil
}
