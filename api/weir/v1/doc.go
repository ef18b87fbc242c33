// Package weirv1 is weir's gRPC and HTTP API: the code generated from the proto files in this directory,
// the codec that both ends use, and the mapping between Error and gRPC statuses. Applications in Go
// normally use package client instead.
//
// Run tools/generate.sh after a change to a proto file.
package weirv1

import (
	_ "embed"
	"time"

	"github.com/saltmarsh/weir/internal/ids"
)

const (
	// MaxMessageBytes is the size limit of one gRPC message, in both directions.
	MaxMessageBytes = 32 << 20
	// FirstSequence is the Producer.Sequence of an epoch's first append, which is 0.
	FirstSequence = ids.FirstSequence
	// DefaultMaxAppendBytes is the default size limit of one append's records.
	DefaultMaxAppendBytes = 1 << 20
	// DefaultAppendTimeout applies to an append that carries no deadline.
	DefaultAppendTimeout = 2 * time.Second
	// AppendHeartbeatInterval is the longest time between two responses of an AppendStream while the node has
	// received bytes that it has not processed. It answers a request without appends at once.
	AppendHeartbeatInterval = 100 * time.Millisecond
	// IdleHeartbeatInterval is the longest time between two responses of an AppendStream otherwise.
	IdleHeartbeatInterval = 5 * time.Second
	// SendTimeHeader is the gRPC metadata key of an encoded NodeTime, as in AppendRequest.send_time. A unary call that
	// arrives more than its timeout, or KeepaliveTimeout, after that time is refused with UNAVAILABLE.
	SendTimeHeader = "weir-send-time-bin"
	// TailHeartbeatInterval is the longest time between two responses of a Tail stream.
	TailHeartbeatInterval = time.Second
)

// OpenAPI is the OpenAPI 2.0 description of the HTTP routes, in JSON.
//
//go:embed weir.swagger.json
var OpenAPI []byte
