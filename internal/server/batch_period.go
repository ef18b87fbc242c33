package server

// This file asks publishers to send at the same instants. Their appends then share wake-ups, packets and fsyncs, even if
// each publisher has only one. See journal/load-batching.md.

import (
	"context"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/server/connlimit"
	"github.com/saltmarsh/weir/internal/server/forward"
)

// readLeadDivisor is the fraction of the batch period by which unary appends are read before it, so that they are forwarded in it.
const readLeadDivisor = 3

// setBatchPeriod fills the fields of response that describe the period. now is the time of the node's clock.
func setBatchPeriod(response *weirv1.AppendStreamResponse, localNode Node, now time.Duration) {
	if period, hasSpareCapacity := localNode.GetBatchPeriod(); period > 0 {
		response.BatchPeriodMs = uint32(period.Milliseconds())
		response.NodeTimeRemainderUs = uint32((now % time.Millisecond).Microseconds())
		response.HasSpareCapacity = hasSpareCapacity
	}
}

// batchUnaryAppend reports whether the append of ctx may wait for a batch period. The caller cannot align its writes with that
// period, so the node aligns its next read of the connection.
func (s *logService) batchUnaryAppend(ctx context.Context) (isOpenLoop bool) {
	now := time.Now()
	localNode := s.localNode()
	if localNode == nil || forward.IsForwarded(ctx) || !s.openLoop.recordAppend(now, s.unaryCallCount.Load()) {
		return false
	}
	if period, _ := localNode.GetBatchPeriod(); period > 0 {
		phase := (now.Sub(s.clock.startTime) + period/readLeadDivisor) % period
		connlimit.FindConnection(ctx).DeferRead(now.Add(period - phase))
	}
	return true
}
