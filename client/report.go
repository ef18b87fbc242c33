package client

import (
	"cmp"
	"context"
	"errors"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/outcomes"
)

// minReportedTimeout is the shortest timeout that a healthy cluster is expected to meet. A context that has almost
// expired must not make the cluster's status critical.
const minReportedTimeout = 100 * time.Millisecond

// countOutcomes counts the list of completed appends to log that begins with first.
func (c *Client) countOutcomes(log string, first *pendingAppend) {
	if first == nil {
		return
	}
	now := c.getTime()
	var missedCount uint64
	for pending := first; pending != nil; pending = pending.nextCompleted {
		if pending.err == nil {
			c.outcomes.AddAcknowledgement(now - pending.submitTime)
		} else if c.isMissed(pending) {
			missedCount++
		}
	}
	if missedCount > 0 {
		c.outcomes.AddMisses(log, missedCount)
	}
	c.hasOutcomes.notify()
}

// isMissed reports whether the failure of pending counts against the cluster.
func (c *Client) isMissed(pending *pendingAppend) bool {
	if pending.deadline-pending.submitTime < minReportedTimeout {
		return false
	}
	return errors.Is(pending.err, ErrBusy) || errors.Is(pending.err, context.DeadlineExceeded) ||
		(errors.Is(pending.err, ErrTimeout) && !errors.Is(pending.err, context.Canceled) && !c.closed.Load())
}

// reportOutcomes sends the counts to one node for the cluster's status. A report that fails is dropped: it may have
// been counted, and it would soon be out of date.
func (c *Client) reportOutcomes() {
	unreported := &weirv1.AppendOutcomes{}
	var reportTime time.Duration
	for c.hasOutcomes.wait(c.lifetime) && waitForDelay(c.lifetime, outcomes.ReportInterval, nil) {
		outcomes.Merge(unreported, c.outcomes.Take())
		recipient := cmp.Or(c.entries.primary.Load(), c.findBestSession(nil))
		// The reports of thousands of publishers cost as much as their appends. One per window keeps the rates right.
		if recipient != nil && (recipient.hasManyClients.Load() || recipient.isEntry.Load()) && unreported.MissedCount == 0 &&
			c.getTime() < reportTime+outcomes.WindowDuration {
			c.hasOutcomes.notify()
			continue
		}
		counts := unreported
		unreported = &weirv1.AppendOutcomes{}
		reportTime = c.getTime()
		if recipient == nil || counts.AcknowledgedCount+counts.MissedCount == 0 {
			continue
		}
		c.goroutines.Go(func() {
			ctx, cancel := context.WithTimeout(c.lifetime, weirv1.DefaultAppendTimeout)
			defer cancel()
			recipient.beginCall()
			defer recipient.endCall()
			_, _ = recipient.service.ReportOutcomes(ctx, &weirv1.ReportOutcomesRequest{Outcomes: counts})
		})
	}
}
