package server

// This file asks publishers to send at the same instants. Their appends then share wake-ups, packets and fsyncs, even if
// each publisher has only one. See journal/load-batching.md.

import (
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// setBatchPeriod fills the fields of response that describe the period. now is the time of the node's clock.
func setBatchPeriod(response *weirv1.AppendStreamResponse, localNode Node, now time.Duration) {
	if period, hasSpareCapacity := localNode.GetBatchPeriod(); period > 0 {
		response.BatchPeriodMs = uint32(period.Milliseconds())
		response.NodeTimeRemainderUs = uint32((now % time.Millisecond).Microseconds())
		response.HasSpareCapacity = hasSpareCapacity
	}
}
