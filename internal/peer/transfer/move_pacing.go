package transfer

// This file paces the transfers that restore no redundancy while the source is busy. They would otherwise take all of
// its CPU time and bandwidth, which the disk scheduler does not see. See journal/cluster-roofline.md.

import (
	"context"
	"time"

	"golang.org/x/time/rate"
)

// MovePacer limits the rate at which one pull gains on its log's writers, so that a busy log can move too.
type MovePacer struct {
	// limiter is shared by the pulls of the node.
	limiter *rate.Limiter
	// sourceEnd is that of the previous chunk, and creditBytes the growth of the log that no chunk has used yet.
	sourceEnd, creditBytes uint64
	nextChunkTime          time.Time
}

// RecordChunk sets the time of the next chunk. sourceEnd is store.Chunk.SourceEnd, or 0 for a fixed range.
// A bytesPerSecond of 0 means no limit.
func (p *MovePacer) RecordChunk(sizeBytes int, sourceEnd uint64, bytesPerSecond float64) {
	if bytesPerSecond == 0 {
		*p = MovePacer{limiter: p.limiter}
		return
	}
	if p.sourceEnd != 0 {
		p.creditBytes += max(sourceEnd, p.sourceEnd) - p.sourceEnd
	}
	p.sourceEnd = sourceEnd
	freeBytes := min(p.creditBytes, uint64(sizeBytes))
	p.creditBytes -= freeBytes
	if chargedBytes := sizeBytes - int(freeBytes); chargedBytes > 0 {
		now := time.Now()
		p.limiter.SetLimitAt(now, rate.Limit(bytesPerSecond))
		for ; chargedBytes > 0; chargedBytes -= p.limiter.Burst() {
			reservation := p.limiter.ReserveN(now, min(chargedBytes, p.limiter.Burst()))
			p.nextChunkTime = now.Add(reservation.DelayFrom(now))
		}
	}
}

// HasCredit reports whether the log has grown by more than the pull has sent.
func (p *MovePacer) HasCredit() bool { return p.creditBytes > 0 }

// WaitForPacer waits until r.Pacer allows the next chunk.
func (r *Response) WaitForPacer() error {
	ctx, cancel := context.WithDeadline(context.Background(), r.Pacer.nextChunkTime)
	defer cancel()
	return r.Wait(ctx.Done())
}
