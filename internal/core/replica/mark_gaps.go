package replica

import (
	"time"

	"github.com/saltmarsh/weir/internal/core/sequencer"
)

// A leader repeats an EventMarkGaps that InsertMarks has not answered, with a delay that doubles between these bounds.
const minMarkRequestDelay, maxMarkRequestDelay = 5 * time.Second, time.Hour

// markRequestState is reset with each term and each change of the settings.
type markRequestState struct {
	isAnswered      bool
	nextTime, delay time.Duration
}

// MarkRequest asks the host to measure the stored records of Gaps, for the leader of one term and one size limit.
type MarkRequest struct {
	Gaps           []sequencer.MarkGap
	term, maxBytes uint64
}

// BuildMarkRequest returns no gaps once InsertMarks has answered for the present term and settings. A gap may be a single
// append, which no further measurement would divide.
func (r *Replica) BuildMarkRequest() MarkRequest {
	request := MarkRequest{term: r.core.Term(), maxBytes: r.state.Settings().Retention.MaxBytes}
	if r.isLeader() && !r.maintenance.markRequest.isAnswered {
		request.Gaps = r.state.FindMarkGaps(request.maxBytes)
	}
	return request
}

func (r *Replica) requestMarks(now time.Duration) {
	m := &r.maintenance
	if len(r.BuildMarkRequest().Gaps) == 0 {
		return
	}
	if state := &m.markRequest; now >= state.nextTime {
		state.delay = min(max(2*state.delay, minMarkRequestDelay), maxMarkRequestDelay)
		state.nextTime = now + state.delay
		r.host.Notify(EventMarkGaps)
	}
	m.planTime = min(m.planTime, m.markRequest.nextTime)
}

// InsertMarks answers request with the boundaries that the host has measured in its gaps.
func (r *Replica) InsertMarks(request MarkRequest, boundaries []sequencer.Boundary) {
	if !r.isLeader() || r.core.Term() != request.term || r.HasPendingMaintenance() {
		return
	}
	if len(boundaries) == 0 || r.proposeControl(r.host.Now(), sequencer.EncodeInsertMarks(boundaries)) {
		r.maintenance.markRequest.isAnswered = request.maxBytes == r.state.Settings().Retention.MaxBytes
	}
}
