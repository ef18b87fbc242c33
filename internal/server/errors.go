package server

import (
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/cluster"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
)

var (
	errNotMember = weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE,
		"the node is starting or has not joined a cluster yet; its log says what it waits for")
	// errStopping has no weirv1.Error detail, because the outcome of a stream's pending appends is unknown.
	errStopping = status.Error(codes.Unavailable, "the node is stopping")
)

func newBusyError(format string, arguments ...any) *weirv1.Error {
	const retryAfterMilliseconds = 100
	busy := weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_BUSY, format, arguments...)
	busy.RetryAfterMs = retryAfterMilliseconds
	return busy
}

// convertCallError returns the error with which a call ends: a gRPC status as it is, and anything else
// as a weirv1.Error.
func convertCallError(state *catalog.State, err error) error {
	if _, hasStatus := status.FromError(err); hasStatus {
		return err
	}
	return convertError(state, err)
}

// convertError maps an error of the node or the catalog to its form in the API.
func convertError(state *catalog.State, err error) *weirv1.Error {
	if apiError, ok := errors.AsType[*weirv1.Error](err); ok {
		return apiError
	}
	if notLeader, ok := errors.AsType[*node.NotLeaderError](err); ok {
		return &weirv1.Error{
			Code:          weirv1.ErrorCode_ERROR_CODE_NOT_LEADER,
			Message:       "this node does not lead the log",
			LeaderAddress: findAddress(state, notLeader.Leader),
		}
	}
	if converted := weirv1.ExtractError(cluster.ConvertError(err)); converted != nil {
		return converted
	}
	return weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_INTERNAL, "%v", err)
}

// findAddress returns the gRPC address of a node, or "" if the node is zero or unknown.
func findAddress(state *catalog.State, id ids.NodeID) string {
	if entry := state.Node(id); entry != nil {
		return entry.Address
	}
	return ""
}
