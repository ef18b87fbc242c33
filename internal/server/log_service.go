package server

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/metadata"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/core/budget"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/outcomes"
	"github.com/saltmarsh/weir/internal/server/audit"
	"github.com/saltmarsh/weir/internal/server/connlimit"
	"github.com/saltmarsh/weir/internal/server/cpusched"
	"github.com/saltmarsh/weir/internal/server/entry"
	"github.com/saltmarsh/weir/internal/server/forward"
	"github.com/saltmarsh/weir/internal/server/security"
	"github.com/saltmarsh/weir/internal/sys/socket"
)

// routeSynchronizeTimeout limits how long unknown names delay the routes of known ones.
const routeSynchronizeTimeout = time.Second

var errNotSynchronized = errors.New("the caller has asked for the node's own routes")

// logService implements weirv1.LogServiceServer.
type logService struct {
	weirv1.UnimplementedLogServiceServer

	cluster        Cluster
	guard          *security.Guard
	audit          *audit.Log
	localNode      func() Node
	maxAppendBytes int
	stopping       <-chan struct{}
	dial           func(context.Context, string) (net.Conn, error)
	maxTunnels     int64
	tunnelListener *tunnelListener

	clock            nodeClock
	cpu              *cpusched.Scheduler
	forwarder        *forward.Forwarder
	entries          *entry.Forwarder
	responses        *responseBudget
	heartbeats       heartbeatSweeper
	openLoop         openLoopDetector
	unaryCallCount   atomic.Int64
	entryStreamCount atomic.Int64
	tailStreamCount  atomic.Int64
	outcomes         *outcomes.Window
	tunnelCount      atomic.Int64
	notices          *LeaderNotices
	// refusalTime is the time.Duration on clock of the latest refusal that hasRecentRefusal has seen.
	refusalTime atomic.Int64
	// decodingSlots has an element for each append stream of a publisher that is decoding a request, and linkDecodingSlots
	// for each one of an entry node.
	decodingSlots, linkDecodingSlots chan struct{}
	// decodedElements has a unit acquired for each record and header that those streams have decoded.
	decodedElements *semaphore.Weighted
	// catchUpSlots has an element for each running read of a tail stream that is behind.
	catchUpSlots chan struct{}
}

func newLogService(
	config Config, guard *security.Guard, responses *responseBudget, stopping, stopped <-chan struct{},
) *logService {
	service := &logService{
		cluster:           config.Cluster,
		guard:             guard,
		audit:             config.Audit,
		localNode:         config.LocalNode,
		maxAppendBytes:    config.MaxAppendBytes,
		stopping:          stopping,
		dial:              cmp.Or(config.Network, socket.OS).Dial,
		maxTunnels:        computeTunnelLimit(config),
		tunnelListener:    newTunnelListener(),
		notices:           cmp.Or(config.LeaderNotices, new(LeaderNotices)),
		outcomes:          cmp.Or(config.Outcomes, outcomes.NewWindow()),
		heartbeats:        heartbeatSweeper{cpu: config.CPU, threadCount: config.ThreadCount},
		cpu:               config.CPU,
		clock:             newNodeClock(),
		responses:         responses,
		decodingSlots:     make(chan struct{}, maxDecodingStreams),
		linkDecodingSlots: make(chan struct{}, maxDecodingLinks),
		decodedElements:   semaphore.NewWeighted(weirv1.MaxRequestElements),
		catchUpSlots:      make(chan struct{}, maxCatchUpReads),
	}
	service.forwarder = service.newForwarder(stopped)
	service.entries = entry.New(entry.Config{
		Cluster: config.Cluster, GetLocalLeader: service.getLocalLeader, IsSuspected: service.isSuspected,
		LimitBytes: budget.ForwardedAppends.ComputeBytes(config.MemoryBytes), Stopped: stopped,
	})
	service.notices.setListener(service.heartbeats.scheduleNotices)
	return service
}

// resolveLog returns the local node and the catalog's entry for a user log.
func (s *logService) resolveLog(ctx context.Context, name string) (Node, *catalog.Log, error) {
	localNode := s.localNode()
	if localNode == nil {
		return nil, nil, errNotMember
	}
	if log := s.cluster.Catalog().LogByName(name); log != nil && !catalog.IsInternalLog(name) {
		return localNode, log, nil
	}
	if err := catalog.ValidateLogName("log", name); err != nil {
		return nil, nil, err
	}
	log, err := s.cluster.ResolveLog(ctx, name)
	if errors.Is(err, catalog.ErrLogNotFound) {
		return nil, nil, newLogNotFoundError(name)
	}
	if err != nil {
		return nil, nil, weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"log %q is unknown to this node, and the catalog is unavailable: %v", name, err)
	}
	return localNode, log, nil
}

func newLogNotFoundError(name string) *weirv1.Error {
	return weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_NOT_FOUND, "log %q not found", name)
}

// synchronizeRoutes makes the node's catalog current if it lacks one of names. It stops at the first name that stays
// unknown, because only that proves a synchronization: a name can also arrive by itself.
func (s *logService) synchronizeRoutes(ctx context.Context, names []string) error {
	if len(metadata.ValueFromIncomingContext(ctx, weirv1.LocalRoutesHeader)) > 0 {
		return errNotSynchronized
	}
	caller := s.guard.GetCaller(ctx)
	ctx, cancel := context.WithTimeout(ctx, routeSynchronizeTimeout)
	defer cancel()
	for _, name := range names {
		if s.cluster.Catalog().LogByName(name) != nil || catalog.ValidateLogName("log", name) != nil ||
			caller.CheckAnyRight(name) != nil {
			continue
		}
		_, _, err := s.resolveLog(ctx, name)
		if weirv1.ExtractError(err).GetCode() == weirv1.ErrorCode_ERROR_CODE_NOT_FOUND {
			return nil
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *logService) GetRoutes(
	ctx context.Context, request *weirv1.GetRoutesRequest,
) (*weirv1.GetRoutesResponse, error) {
	localNode := s.localNode()
	if localNode == nil {
		return nil, errNotMember
	}
	caller := s.guard.GetCaller(ctx)
	synchronizeError := s.synchronizeRoutes(ctx, request.Logs)
	state := s.cluster.Catalog()
	response := &weirv1.GetRoutesResponse{MaxAppendBytes: uint32(s.maxAppendBytes), NodeTime: s.clock.readTime()}
	for _, name := range request.Logs {
		route := &weirv1.Route{Log: name}
		response.Routes = append(response.Routes, route)
		if err := cmp.Or(checkStringSize("logs", name), caller.CheckAnyRight(name)); err != nil {
			s.recordRefusal(ctx, weirv1.LogService_GetRoutes_FullMethodName, err)
			route.Error = convertError(state, err)
		} else if log := state.LogByName(name); log != nil {
			fillRoute(route, state, localNode, log)
		} else if err := catalog.ValidateLogName("log", name); err != nil {
			route.Error = convertError(state, err)
		} else if errors.Is(synchronizeError, errNotSynchronized) {
			route.Error = weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE, "log %q is unknown to this node", name)
		} else if synchronizeError != nil {
			route.Error = weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE,
				"log %q is unknown to this node, and the catalog is unavailable", name)
		} else {
			route.Error = newLogNotFoundError(name)
		}
	}
	return response, nil
}

func fillRoute(route *weirv1.Route, state *catalog.State, localNode Node, log *catalog.Log) {
	route.LogId = uint64(log.ID)
	route.RecoveryGeneration, route.CatalogHistoryId = log.ComputeRecoveryGeneration(), state.HistoryID()
	leader := localNode.FindLeadership(log.ID)
	route.LeaderAddress = findAddress(state, leader.Node)
	for replica := range log.Replicas() {
		if address := findAddress(state, replica.Node()); address != "" && !slices.Contains(route.ReplicaAddresses, address) {
			route.ReplicaAddresses = append(route.ReplicaAddresses, address)
		}
	}
}

func (s *logService) Append(ctx context.Context, request *weirv1.AppendRequest) (*weirv1.AppendResponse, error) {
	startTime := time.Now()
	response, err := s.runAppend(ctx, request)
	if !forward.IsForwarded(ctx) {
		timeout := weirv1.DefaultAppendTimeout
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
			timeout = deadline.Sub(startTime)
		}
		s.countUnaryAppend(request.Log, timeout, time.Since(startTime), err)
	}
	return response, err
}

func (s *logService) runAppend(ctx context.Context, request *weirv1.AppendRequest) (*weirv1.AppendResponse, error) {
	ctx, endCall, err := s.beginUnaryCall(ctx, weirv1.DefaultAppendTimeout)
	if err != nil {
		return nil, err
	}
	defer endCall()
	if request.SendTime != nil {
		deadline, err := s.computeDeadline(ctx, request)
		if err != nil {
			return nil, err
		}
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline)
		defer cancel()
	}
	sendTime := s.clock.convertSendTime(s.clock.readMilliseconds(), request.SendTime.GetElapsedMs())
	return forward.Append(ctx, s.forwarder, s.newAppendCall(request, sendTime, s.batchUnaryAppend(ctx)), request, sendTime)
}

func (s *logService) newAppendCall(
	request *weirv1.AppendRequest, sendTime time.Time, isOpenLoop bool,
) forward.Call[*weirv1.AppendResponse] {
	callLocal := func(ctx context.Context, localNode Node, log ids.LogID) (*weirv1.AppendResponse, error) {
		result, err := localNode.Append(ctx, node.Append{
			Log:                log,
			Records:            request.Records,
			IdempotencyKey:     request.IdempotencyKey,
			ExpectedOffset:     request.ExpectedOffset,
			Producer:           request.Producer,
			RecoveryGeneration: request.RecoveryGeneration,
			SendTime:           sendTime,
			IsOpenLoop:         isOpenLoop,
			Origin:             s.chargeAppend(s.guard.GetCaller(ctx), connlimit.FindCall(ctx).QueueDelay()),
		})
		if err == nil {
			err = result.Err
		}
		return &weirv1.AppendResponse{Offset: result.Offset, Duplicate: result.Duplicate}, err
	}
	call := newLeaderCall(s, weirv1.LogServiceClient.Append, request, callLocal)
	call.IsOpenLoop = isOpenLoop
	return call
}
