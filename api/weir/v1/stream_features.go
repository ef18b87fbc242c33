package weirv1

import "time"

const (
	// StreamVersionHeader, with any value, makes an AppendStream carry led_log_ids. It also states that the client
	// calls ReportOutcomes, so the node does not count the stream's results itself.
	StreamVersionHeader = "weir-stream-version"
	// FramingVersionHeader lists the versions of the Go client's own framing in which it can exchange the messages of
	// an AppendStream. Other clients omit it.
	FramingVersionHeader = "weir-framing-version"
	// EntryHeader asks the node to forward the appends of an AppendStream; see AppendStreamResponse.is_entry. With
	// EntryOptional, the node does so only if the cluster has too many clients for each to connect to every node.
	EntryHeader   = "weir-entry"
	EntryOptional = "optional"
	EntryRequired = "required"
	// LocalRoutesHeader, with any value, makes GetRoutes answer without waiting for the catalog's leader. A name that the
	// node does not know then gets UNAVAILABLE.
	LocalRoutesHeader = "weir-local-routes"
	// MaxBatchPeriod is the highest AppendStreamResponse.batch_period_ms.
	MaxBatchPeriod = 8 * time.Millisecond
	// MaxTunnelDataBytes limits the data of one message of a Tunnel call.
	MaxTunnelDataBytes = 32 << 10
)
