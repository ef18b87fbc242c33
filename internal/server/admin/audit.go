package admin

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/cluster"
	"github.com/saltmarsh/weir/internal/control/rpc"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/server/audit"
)

// auditTimeout is how long a listing waits for one node, which may have a hung disk for each audit.Kind.
const auditTimeout = 5 * time.Second

// ListAuditEvents merges a page from the audit logs of all nodes.
func (s *Service) ListAuditEvents(
	ctx context.Context, request *weirv1.ListAuditEventsRequest,
) (*weirv1.ListAuditEventsResponse, error) {
	for _, kind := range request.Kinds {
		if !slices.Contains(audit.Kinds, audit.Kind(kind)) {
			return nil, cluster.ConvertError(fmt.Errorf("%w: kind is %.64q, expected one of %v", catalog.ErrInvalidArgument, kind, audit.Kinds))
		}
	}
	if request.Local {
		return s.Audit.ListEvents(ctx, request)
	}
	local, err := s.readCatalogCopy(ctx)
	if err != nil {
		return nil, err
	}
	nodeRequest := &weirv1.ListAuditEventsRequest{
		Kinds: request.Kinds, SinceUnixNanos: request.SinceUnixNanos, BeforeUnixNanos: request.BeforeUnixNanos, Local: true,
	}
	page := &weirv1.ListAuditEventsResponse{}
	errs := queryAllNodes(ctx, s, local.state, auditTimeout, weirv1.AdminServiceClient.ListAuditEvents, s.ListAuditEvents, nodeRequest,
		func(part *weirv1.ListAuditEventsResponse) { audit.MergePage(page, part) })
	for id, err := range errs {
		page.Problems = append(page.Problems, fmt.Sprintf("%s did not answer: %s", local.state.NodeName(id), status.Convert(err).Message()))
	}
	if !local.isConfirmed {
		page.Problems = append(page.Problems, unconfirmedCatalogReason)
	}
	slices.Sort(page.Problems)
	return page, nil
}

// queryAllNodes sends request to every node of state, by callLocal to this one. It passes each response to merge, one at a
// time, and returns the errors of the other nodes.
func queryAllNodes[Request, Response any](ctx context.Context, s *Service, state *catalog.State, timeout time.Duration,
	callRemote func(weirv1.AdminServiceClient, context.Context, Request, ...grpc.CallOption) (Response, error),
	callLocal func(context.Context, Request) (Response, error), request Request, merge func(Response),
) map[ids.NodeID]error {
	// A replaced node has the address of its successor.
	nodes := slices.DeleteFunc(state.NodeIDs(), func(id ids.NodeID) bool { return state.Node(id).State == catalog.NodeReplaced })
	var mutex sync.Mutex
	_, errs := rpc.CallNodes(ctx, nodes, timeout, func(ctx context.Context, id ids.NodeID) (struct{}, error) {
		response, err := rpc.QueryNode(ctx, func(ctx context.Context, request Request, options ...grpc.CallOption) (none Response, _ error) {
			if id == s.cluster.NodeID() {
				return callLocal(ctx, request)
			}
			client, err := s.dialNode(id)
			if err != nil {
				return none, err
			}
			return callRemote(client, ctx, request, options...)
		}, request)
		if err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			merge(response)
		}
		return struct{}{}, err
	})
	return errs
}
