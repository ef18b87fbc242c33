package cluster

// This file carries the controller's calls. In a large cluster, one node of each batch relays them to the others, so
// that the controller's node has a fraction of the connections, handshakes and packets.

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"time"

	clusterv1 "github.com/saltmarsh/weir/api/weir/cluster/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/control/controller"
	"github.com/saltmarsh/weir/internal/control/rpc"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

// relayedCallTimeout lets a relay answer after its own calls have timed out.
const relayedCallTimeout = catalogsync.AttemptTimeout * 3 / 2

type controllerCalls map[ids.NodeID]*clusterv1.ControllerCall

type callBatch struct {
	// relay is zero if the controller makes the calls itself.
	relay ids.NodeID
	calls controllerCalls
}

// divideCalls keeps each node in the same batch from round to round, so that the relays' connections stay open. The
// controller calls an unreachable node itself: only its own failure may start a repair.
func divideCalls(state *catalog.State, calls controllerCalls, isUnreachable func(ids.NodeID) bool) []callBatch {
	nodes := state.NodeIDs()
	hasRelays := len(nodes) > relayFanout
	var batches []callBatch
	for members := range slices.Chunk(nodes, relayFanout) {
		direct := callBatch{calls: controllerCalls{}}
		relayed := callBatch{calls: controllerCalls{}}
		for _, id := range members {
			batch := &direct
			if hasRelays && !isUnreachable(id) {
				batch = &relayed
				relayed.relay = id
			}
			if calls[id] != nil {
				batch.calls[id] = calls[id]
			}
		}
		batches = append(batches, direct, relayed)
	}
	return slices.DeleteFunc(batches, func(batch callBatch) bool { return len(batch.calls) == 0 })
}

// runBatches starts one batch per interval, and yields each node's response, or nil, as it arrives.
func (s *session) runBatches(
	ctx context.Context, batches []callBatch, interval time.Duration,
) iter.Seq2[ids.NodeID, *clusterv1.ReconcileLeadersResponse] {
	type result struct {
		calls     controllerCalls
		responses controller.Reports
	}
	return func(yield func(ids.NodeID, *clusterv1.ReconcileLeadersResponse) bool) {
		results := make(chan result, len(batches))
		for index, batch := range batches {
			go func() {
				timer.Wait(ctx, time.Duration(index)*interval)
				results <- result{batch.calls, s.runBatch(ctx, batch)}
			}()
		}
		for range batches {
			finished := <-results
			for id := range finished.calls {
				if !yield(id, finished.responses[id]) {
					return
				}
			}
		}
	}
}

// runBatch repeats directly the calls to which the relay has no answer. They are idempotent.
func (s *session) runBatch(ctx context.Context, batch callBatch) controller.Reports {
	// A call also steers configurations, and may have waited for seconds since its version was chosen.
	newest := s.Catalog().Position()
	for _, call := range batch.calls {
		if request := call.Reconcile; request != nil && request.Recipient.CatalogHistoryId == newest.HistoryID {
			request.Version = newest.Version
		}
	}
	relayed := s.callRelay(ctx, batch)
	remaining := maps.Clone(batch.calls)
	for id := range relayed {
		delete(remaining, id)
	}
	responses := s.callDirectly(ctx, remaining)
	maps.Copy(responses, relayed)
	return responses
}

// callRelay returns no response if the batch has no relay, or the relay fails.
func (s *session) callRelay(ctx context.Context, batch callBatch) controller.Reports {
	client, err := s.dialNode(batch.relay)
	if err != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, relayedCallTimeout)
	defer cancel()
	request := &clusterv1.RelayCallsRequest{Recipient: client.Recipient, Calls: convertKeys[uint32](batch.calls)}
	response, _ := client.RelayCalls(ctx, request)
	return convertKeys[ids.NodeID](response.GetResponses())
}

func (s *session) callDirectly(ctx context.Context, calls controllerCalls) controller.Reports {
	responses, _ := rpc.CallClusterService(ctx, s.dialNode, slices.Collect(maps.Keys(calls)), catalogsync.AttemptTimeout,
		func(ctx context.Context, client catalogsync.NodeClient) (*clusterv1.ReconcileLeadersResponse, error) {
			return s.runCall(ctx, client, calls[ids.NodeID(client.Recipient.NodeId)])
		})
	return responses
}

func (s *session) runCall(
	ctx context.Context, client catalogsync.NodeClient, call *clusterv1.ControllerCall,
) (*clusterv1.ReconcileLeadersResponse, error) {
	if call.GetTransfer() != nil {
		_, err := client.TransferLeaders(ctx, call.Transfer)
		return &clusterv1.ReconcileLeadersResponse{}, err
	}
	response, err := client.ReconcileLeaders(ctx, call.GetReconcile())
	if err == nil && response.CatalogHistoryId != call.GetReconcile().GetRecipient().GetCatalogHistoryId() {
		return nil, cmp.Or(s.exchangeCatalogs(ctx, client, response.CatalogHistoryId), catalogsync.ErrOtherHistory)
	}
	// Every address that the node knows may have changed. The next round repeats a failed transfer.
	if response.GetNeedsCatalog() {
		_ = s.exchangeCatalogs(ctx, client, response.CatalogHistoryId)
	}
	return response, err
}

func (v *service) RelayCalls(
	ctx context.Context, request *clusterv1.RelayCallsRequest,
) (*clusterv1.RelayCallsResponse, error) {
	s, err := v.getSession(request.Recipient)
	if err != nil {
		return nil, err
	}
	responses := s.callDirectly(ctx, convertKeys[ids.NodeID](request.Calls))
	return &clusterv1.RelayCallsResponse{Responses: convertKeys[uint32](responses)}, nil
}

func convertKeys[To, From ~uint32, Value any](source map[From]Value) map[To]Value {
	converted := make(map[To]Value, len(source))
	for key, value := range source {
		converted[To(key)] = value
	}
	return converted
}
