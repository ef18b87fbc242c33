package backup

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

// tailUploader is the state of one goroutine.
type tailUploader struct {
	*Service
	// led has the logs of the last round, which keep their new frames in memory.
	led map[ids.LogID]ledLog
}

// tailRound uploads what the led logs have applied since the last round, usually as one object.
type tailRound struct {
	*tailUploader
	*frameCopier
	target *bucket.Bucket
	// ranges describes the content of the copier's object.
	ranges []tailRange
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

func (u *tailUploader) uploadTails(ctx context.Context, target *bucket.Bucket) error {
	local := u.member.Node()
	if local == nil {
		return nil
	}
	defer u.requestSegments()
	led := u.listLedLogs(local)
	for log := range u.led {
		if _, isLed := led[log]; !isLed {
			local.ReleaseFrames(log)
		}
	}
	u.led = led
	u.progress.keepOnly(led)
	// The round adds the logs that are new to the table.
	defer u.progress.setRetentions(led)
	round := &tailRound{tailUploader: u, frameCopier: u.newFrameCopier(local), target: target}
	for _, log := range slices.Sorted(maps.Keys(led)) {
		progress := u.progress.getProgress(log)
		if progress.settledIndex == led[log].appliedIndex {
			continue
		}
		// The log then has every frame after the capture.
		local.KeepFrames(log, progress.uploads.GetEnd().Byte)
		if err := round.addLog(ctx, log); err != nil {
			return err
		}
	}
	return cmp.Or(round.putObject(ctx), round.logErr)
}

// addLog returns only the errors of the object store.
func (r *tailRound) addLog(ctx context.Context, log ids.LogID) error {
	c, err := captureLog(r.local, log)
	if c == nil {
		r.recordLogError(log, err)
		return nil
	}
	progress := r.progress.addCapture(c)
	mark := progress.uploads.GetEnd()
	if c.isCoveredBy(mark) {
		r.settleLog(c, progress.uploads)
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
		return err
	}
	for _, uploaded := range r.ranges {
		r.recordUpload(r.local, uploaded.capture, sequencer.Uploads{Tail: uploaded.mark})
		r.local.KeepFrames(uploaded.capture.log, uploaded.mark.Byte)
	}
	r.ranges = nil
	return nil
}
