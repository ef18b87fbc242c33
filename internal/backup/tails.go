package backup

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/store"
)

const (
	// captureConcurrency logs are read at a time, each up to maxReadAheadBytes.
	captureConcurrency = 32
	maxReadAheadBytes  = 64 << 10
)

// tailRound uploads what the led logs have applied since the last round, usually as one object.
type tailRound struct {
	*Service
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

func (s *Service) uploadTails(ctx context.Context, target *bucket.Bucket) error {
	local := s.member.Node()
	if local == nil {
		return nil
	}
	defer s.requestSegments()
	led := s.listLedLogs(local)
	s.progress.keepOnly(led)
	// The round adds the logs that are new to the table.
	defer s.progress.setRetentions(led)
	round := &tailRound{Service: s, frameCopier: s.newFrameCopier(local), target: target}
	logs := slices.DeleteFunc(slices.Sorted(maps.Keys(led)), func(log ids.LogID) bool {
		return s.progress.getProgress(log).settledIndex == led[log].appliedIndex
	})
	for batch := range slices.Chunk(logs, captureConcurrency) {
		for _, c := range round.captureLogs(ctx, batch) {
			if err := round.addLog(ctx, c); err != nil {
				return err
			}
		}
	}
	return cmp.Or(round.putObject(ctx), round.logErr)
}

// captureLogs also reads the new frames of the logs that have few. Thousands of such reads in sequence would take many seconds on a
// busy disk. The result omits the logs without a capture.
func (r *tailRound) captureLogs(ctx context.Context, logs []ids.LogID) []*capture {
	captures, errs := make([]*capture, len(logs)), make([]error, len(logs))
	var reads sync.WaitGroup
	for index, log := range logs {
		reads.Go(func() {
			captures[index], errs[index] = captureLog(r.local, log)
			if c := captures[index]; c != nil {
				r.readAhead(ctx, c)
			}
		})
	}
	reads.Wait()
	for index, log := range logs {
		r.recordLogError(log, errs[index])
	}
	return slices.DeleteFunc(captures, func(c *capture) bool { return c == nil })
}

// readAhead sets c.lastFrames, or leaves the frames and any failure to addLog.
func (r *tailRound) readAhead(ctx context.Context, c *capture) {
	from := getPosition(r.progress.addCapture(c).uploads.GetEnd())
	if from.Byte >= c.mark.Byte || c.mark.Byte-from.Byte > maxReadAheadBytes {
		return
	}
	if chunk, err := r.newFrameCopier(r.local).readChunk(ctx, c, from); err == nil && chunk.Start == from && chunk.End.Byte == c.mark.Byte {
		c.lastFrames = chunk
	}
}

// addLog returns only the errors of the object store.
func (r *tailRound) addLog(ctx context.Context, c *capture) (err error) {
	progress := r.progress.addCapture(c)
	mark := progress.uploads.GetEnd()
	if c.isCoveredBy(mark) {
		r.settleLog(c, progress.uploads)
		return nil
	}
	for !progress.hasBacklog() && mark != c.mark {
		mark, err = r.copyRange(ctx, c, getPosition(mark))
		if err != nil {
			r.recordLogError(c.log, err)
			return nil
		}
		c.lastFrames = store.Chunk{}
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
	}
	r.ranges = nil
	return nil
}
