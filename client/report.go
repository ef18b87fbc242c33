package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/outcomes"
)

const (
	// sampledStreamCount is about the number of an entry node's clients that report their latencies in one window.
	sampledStreamCount = 32
	// finalReportTimeout limits how long Close waits for the report of misses.
	finalReportTimeout = 100 * time.Millisecond
)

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
		c.hasUnreportedMisses.Store(true)
	}
	c.hasOutcomes.notify()
}

// isMissed reports whether the failure of pending counts against the cluster.
func (c *Client) isMissed(pending *pendingAppend) bool {
	if pending.deadline-pending.submitTime < outcomes.MinTimeout {
		return false
	}
	return errors.Is(pending.err, ErrBusy) || errors.Is(pending.err, context.DeadlineExceeded) ||
		(errors.Is(pending.err, ErrTimeout) && !errors.Is(pending.err, context.Canceled) && !c.closed.Load())
}

// reportOutcomes sends the counts to one node for the cluster's status. A report that fails is dropped: it may have
// been counted, and it would soon be out of date.
//
// The reports of thousands of publishers would cost as much as their appends. So a node with many clients gets one per
// window, and the first misses at once. An entry node gets the latencies of only a sample of its clients.
func (c *Client) reportOutcomes() {
	var reportTime time.Duration
	hasReportedMisses := false
	for c.hasOutcomes.wait(c.lifetime) && waitForDelay(c.lifetime, outcomes.ReportInterval, nil) {
		recipient := c.selectReportRecipient()
		isCrowded := recipient != nil && (recipient.hasManyClients.Load() || recipient.isEntry.Load())
		isUrgent := c.hasUnreportedMisses.Load() && !hasReportedMisses
		if isCrowded && !isUrgent && c.getTime() < reportTime+outcomes.WindowDuration {
			c.hasOutcomes.notify()
			continue
		}
		c.hasUnreportedMisses.Store(false)
		counts := c.outcomes.Take()
		reportTime = c.getTime()
		hasReportedMisses = counts.MissedCount > 0
		if recipient == nil {
			continue
		}
		streamCount, _ := recipient.getEntryReport()
		if hasReportedMisses || (counts.AcknowledgedCount > 0 && rand.N(max(streamCount, 1)) < sampledStreamCount) {
			c.goroutines.Go(func() { recipient.sendReport(counts, weirv1.DefaultAppendTimeout) })
		}
	}
}

// reportFinalMisses keeps a short-lived publisher from hiding its misses.
func (c *Client) reportFinalMisses() {
	if recipient := c.selectReportRecipient(); recipient != nil && c.hasUnreportedMisses.Load() {
		recipient.sendReport(c.outcomes.Take(), finalReportTimeout)
	}
}

func (c *Client) selectReportRecipient() *session {
	return cmp.Or(c.entries.primary.Load(), c.findBestSession(nil))
}

func (s *session) sendReport(counts *weirv1.AppendOutcomes, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(s.lifetime, timeout)
	defer cancel()
	s.beginCall()
	defer s.endCall()
	_, _ = s.service.ReportOutcomes(ctx, &weirv1.ReportOutcomesRequest{Outcomes: counts})
}
