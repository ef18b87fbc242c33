package node

import (
	"errors"
	"time"

	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/engine"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	// markQueueLength bounds the logs that wait for insertMarks. A leader repeats a dropped request.
	markQueueLength = 1024
	// markApplyDelay is the time for apply to reach the end of a gap.
	markApplyDelay = 500 * time.Millisecond
)

// queueMarkRequest does not block.
func (n *Node) queueMarkRequest(log ids.LogID) {
	select {
	case n.markRequests <- log:
	default:
	}
}

func (n *Node) serveMarkRequests() {
	for {
		select {
		case log := <-n.markRequests:
			// The leader repeats its request after any error.
			n.reportDamage(log, n.insertMarks(log))
		case <-n.ctx.Done():
			return
		}
	}
}

// insertMarks answers replica.EventMarkGaps of log.
func (n *Node) insertMarks(log ids.LogID) error {
	var request replica.MarkRequest
	err := n.InspectReplica(n.ctx, log, false, func(r *replica.Replica) { request = r.BuildMarkRequest() })
	if err != nil || len(request.Gaps) == 0 {
		return err
	}
	var boundaries []sequencer.Boundary
	for _, gap := range request.Gaps {
		measured, err := n.engine.MeasureMarkGap(n.ctx, log, gap)
		if errors.Is(err, engine.ErrNotApplied) && timer.Wait(n.ctx, markApplyDelay) {
			measured, err = n.engine.MeasureMarkGap(n.ctx, log, gap)
		}
		if err != nil {
			return err
		}
		boundaries = append(boundaries, measured...)
	}
	return n.ModifyReplica(log, func(r *replica.Replica) { r.InsertMarks(request, boundaries) })
}
