package backup

import (
	"sync/atomic"
	"time"

	"github.com/saltmarsh/weir/internal/storage/engine"
)

// roundDelay lets the elections of one fault, or the seals of one request, share a round.
const roundDelay = time.Second

// tailRequester starts the next round of tail objects early. It is an engine.UploadRequester.
type tailRequester struct {
	requests    chan struct{}
	isScheduled atomic.Bool
}

// UploadRequester returns node.Config.Uploads.
func (t *Tiering) UploadRequester() engine.UploadRequester { return &t.tailRequests }

// RequestUpload does not block.
func (r *tailRequester) RequestUpload() {
	select {
	case r.requests <- struct{}{}:
	default:
	}
}

// ReportElection keeps a record from waiting for the rounds of two leaders in turn.
func (r *tailRequester) ReportElection() { r.scheduleRound() }

// scheduleRound starts a round within roundDelay.
func (r *tailRequester) scheduleRound() {
	if r.isScheduled.CompareAndSwap(false, true) {
		time.AfterFunc(roundDelay, func() {
			r.isScheduled.Store(false)
			r.RequestUpload()
		})
	}
}
