package admin

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/cluster"
	"github.com/saltmarsh/weir/internal/control/rpc"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

// exitDelay lets the response to InjectPowerLoss leave the process.
const exitDelay = 50 * time.Millisecond

// callNamedNode runs act if name is this node, and otherwise forwards the request to the named one.
func callNamedNode[Request, Response any](ctx context.Context, s *Service, name string, request *Request,
	forward func(weirv1.AdminServiceClient, context.Context, *Request, ...grpc.CallOption) (*Response, error),
	act func(*node.Node) error,
) (*Response, error) {
	return queryNamedNode(ctx, s, name, request, forward,
		func(local *node.Node) (*Response, error) { return new(Response), act(local) })
}

// queryNamedNode is callNamedNode for a call whose response has fields.
func queryNamedNode[Request, Response any](ctx context.Context, s *Service, name string, request *Request,
	forward func(weirv1.AdminServiceClient, context.Context, *Request, ...grpc.CallOption) (*Response, error),
	query func(*node.Node) (*Response, error),
) (*Response, error) {
	if name == s.cluster.Name() {
		local, err := s.getLocalNode()
		if err != nil {
			return nil, err
		}
		response, err := query(local)
		return response, cluster.ConvertError(err)
	}
	target, err := s.resolveNode(ctx, name)
	if err != nil {
		return nil, cluster.ConvertError(err)
	}
	// Another node at the recorded address would forward the request to itself for ever.
	isAnswering := func() bool { return s.cluster.ProbeNodes(ctx, []ids.NodeID{target.ID}, 2*reportTimeout)[target.ID] }
	// The connection to a node that has just restarted fails at once until its next attempt.
	if !isAnswering() && (!timer.Wait(ctx, rpc.MaxReconnectDelay) || !isAnswering()) {
		return nil, cluster.ConvertError(fmt.Errorf("%w: node %s does not answer at %s",
			catalog.ErrPrecondition, name, target.Address))
	}
	client, err := s.dialNode(target.ID)
	if err != nil {
		return nil, err
	}
	return forward(client, ctx, request)
}

// SetFaults injects faults into the named node.
func (s *Service) SetFaults(ctx context.Context, request *weirv1.SetFaultsRequest) (*weirv1.SetFaultsResponse, error) {
	return callNamedNode(ctx, s, request.Node, request, weirv1.AdminServiceClient.SetFaults, func(local *node.Node) error {
		faults, err := s.parseFaults(ctx, request.Faults)
		if err != nil {
			return err
		}
		if err := local.SetFaults(faults); err != nil {
			return err
		}
		s.setNetworkFaults(request.Faults)
		return nil
	})
}

func (s *Service) setNetworkFaults(faults *weirv1.Faults) {
	if s.Network == nil {
		return
	}
	if faults.NetworkDelayNanos != nil {
		s.Network.SetDelay(time.Duration(*faults.NetworkDelayNanos))
	}
	if faults.NetworkBytesPerSecond != nil {
		s.Network.SetRate(*faults.NetworkBytesPerSecond)
	}
}

func (s *Service) parseFaults(ctx context.Context, requested *weirv1.Faults) (faults node.Faults, err error) {
	if requested == nil || requested.GetFsyncDelayNanos() < 0 || requested.GetNetworkDelayNanos() < 0 {
		return faults, fmt.Errorf("%w: faults must be set, and fsync_delay_nanos and network_delay_nanos at least 0",
			catalog.ErrInvalidArgument)
	}
	faults = node.Faults{
		FsyncDelay: (*time.Duration)(requested.FsyncDelayNanos), ClockOffset: (*time.Duration)(requested.ClockOffsetNanos),
		DiskBytesPerSecond: requested.DiskBytesPerSecond, DiskFull: requested.DiskFull,
		ApplyBytesPerSecond: requested.ApplyBytesPerSecond, ApplyEntriesPerSecond: requested.ApplyEntriesPerSecond,
	}
	if requested.Log != "" {
		log, err := s.cluster.ResolveLog(ctx, requested.Log)
		if err != nil {
			return faults, err
		}
		faults.ApplyLog = log.ID
	}
	faults.DropFrom, err = s.findNodeIDs(ctx, requested.DropFrom)
	if err == nil {
		faults.DropTo, err = s.findNodeIDs(ctx, requested.DropTo)
	}
	return faults, err
}

func (s *Service) findNodeIDs(ctx context.Context, names []string) ([]ids.NodeID, error) {
	nodes := make([]ids.NodeID, len(names))
	for i, name := range names {
		member, err := s.resolveNode(ctx, name)
		if err != nil {
			return nil, err
		}
		nodes[i] = member.ID
	}
	return nodes, nil
}

// ClearFaults ends the injected faults of the named node.
func (s *Service) ClearFaults(
	ctx context.Context, request *weirv1.ClearFaultsRequest,
) (*weirv1.ClearFaultsResponse, error) {
	return callNamedNode(ctx, s, request.Node, request, weirv1.AdminServiceClient.ClearFaults, func(local *node.Node) error {
		s.setNetworkFaults(&weirv1.Faults{NetworkDelayNanos: new(int64), NetworkBytesPerSecond: new(uint64)})
		return local.ClearFaults()
	})
}

// InjectPowerLoss makes the named node undo its unsynced writes and exit.
func (s *Service) InjectPowerLoss(
	ctx context.Context, request *weirv1.InjectPowerLossRequest,
) (*weirv1.InjectPowerLossResponse, error) {
	return callNamedNode(ctx, s, request.Node, request, weirv1.AdminServiceClient.InjectPowerLoss, func(local *node.Node) error {
		err := local.InjectPowerLoss()
		if err == nil {
			time.AfterFunc(exitDelay, s.Exit)
		}
		return err
	})
}
