package entry

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
)

const (
	testLogID   ids.LogID  = 2
	selfID      ids.NodeID = 1
	selfAddress            = "n1:7400"
	maxAppends             = 10
)

// isolatedNode is a node that reaches no other, and the sink of its results.
type isolatedNode struct {
	state       *catalog.State
	localLeader atomic.Uint32
	results     chan node.AppendResult
}

func (n *isolatedNode) Catalog() *catalog.State { return n.state }
func (*isolatedNode) NodeID() ids.NodeID        { return selfID }

func (*isolatedNode) ExtendTimeout(timeout time.Duration) time.Duration { return timeout }

func (*isolatedNode) SelectConnection(ids.NodeID) (*grpc.ClientConn, error) {
	return nil, errors.New("unreachable")
}

func (n *isolatedNode) CompleteAppends(results []node.AppendResult) {
	for _, result := range results {
		n.results <- result
	}
}

func startIsolatedNode(t *testing.T) (*isolatedNode, *Forwarder) {
	delta := &catalog.Delta{
		PutLogs:  []catalog.Log{catalog.NewLog(testLogID, "orders", []ids.NodeID{2, 1, 3})},
		PutNodes: []catalog.Node{{ID: selfID, Address: selfAddress}, {ID: 2, Address: "n2:7400"}, {ID: 3, Address: "n3:7400"}},
	}
	n := &isolatedNode{
		state: catalog.NewState("test", delta.PutNodes[0]).Apply(delta), results: make(chan node.AppendResult, 2*maxAppends),
	}
	return n, New(Config{
		Cluster: n, GetLocalLeader: func(ids.LogID) ids.NodeID { return ids.NodeID(n.localLeader.Load()) },
		IsSuspected: func(ids.NodeID) bool { return false },
		LimitBytes:  maxAppends*originBytes + 1, Stopped: t.Context().Done(),
	})
}

func TestResultsWaitForALeaderWithinTheMemoryLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, f := startIsolatedNode(t)
		for range 2 {
			startTime := time.Now()
			for requestID := range uint64(maxAppends + 1) {
				f.Forward(&weirv1.StreamAppend{RequestId: requestID, LogId: uint64(testLogID)}, startTime, n)
			}
			require.Equal(t, node.AppendResult{RequestID: maxAppends, Err: errNoMemory}, <-n.results)
			for requestID := range uint64(maxAppends) {
				result := <-n.results
				require.Equal(t, requestID, result.RequestID)
				require.Equal(t, weirv1.ErrorCode_ERROR_CODE_NOT_LEADER, weirv1.ExtractError(result.Err).Code)
				require.Empty(t, weirv1.ExtractError(result.Err).LeaderAddress)
				require.Equal(t, holdTimeout, time.Since(startTime))
			}
		}
	})
}

func TestElectionOfTheLocalReplicaReleasesAResult(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, f := startIsolatedNode(t)
		f.Forward(&weirv1.StreamAppend{LogId: uint64(testLogID)}, time.Now(), n)
		time.Sleep(holdTimeout / 4)
		require.Empty(t, n.results)
		n.localLeader.Store(uint32(selfID))
		electionTime := time.Now()
		require.Equal(t, selfAddress, weirv1.ExtractError((<-n.results).Err).LeaderAddress)
		require.LessOrEqual(t, time.Since(electionTime), tickInterval)
	})
}

// routeService answers GetRoutes without a leader, or not at all.
type routeService struct {
	weirv1.LogServiceClient

	isSilent bool
}

func (s routeService) GetRoutes(ctx context.Context, _ *weirv1.GetRoutesRequest, _ ...grpc.CallOption) (*weirv1.GetRoutesResponse, error) {
	if s.isSilent {
		<-ctx.Done()
	}
	return &weirv1.GetRoutesResponse{}, ctx.Err()
}

func TestEntryNodeKeepsItsPublishersOnlyWhileTheReplicasAnswer(t *testing.T) {
	for isSilent, expectedAddress := range map[bool]string{false: selfAddress, true: ""} {
		synctest.Test(t, func(t *testing.T) {
			n, f := startIsolatedNode(t)
			f.setLeader(testLogID, 0)
			for _, id := range []ids.NodeID{2, 3} {
				f.links[id] = &link{forwarder: f, node: id, lifetime: t.Context(), isReady: true, service: routeService{isSilent: isSilent}}
			}
			var result node.AppendResult
			for range 2 {
				f.Forward(&weirv1.StreamAppend{LogId: uint64(testLogID)}, time.Now(), n)
				result = <-n.results
			}
			require.Equal(t, expectedAddress, weirv1.ExtractError(result.Err).LeaderAddress, "isSilent=%t", isSilent)
		})
	}
}

// responseSink keeps the request IDs of each call.
type responseSink struct{ responses [][]uint64 }

func (s *responseSink) CompleteAppends(results []node.AppendResult) {
	var requestIDs []uint64
	for _, result := range results {
		requestIDs = append(requestIDs, result.RequestID)
	}
	s.responses = append(s.responses, requestIDs)
}

func TestInterleavedResultsOfAPublisherShareAResponse(t *testing.T) {
	_, f := startIsolatedNode(t)
	var sinks [3]responseSink
	f.mutex.Lock()
	for requestID, sinkIndex := range []int{0, 1, 0, 2, 1, 0} {
		f.completeAppend(origin{sink: &sinks[sinkIndex], requestID: uint64(requestID)}, node.AppendResult{})
	}
	f.unlock()
	require.Equal(t, [3]responseSink{{[][]uint64{{0, 2, 5}}}, {[][]uint64{{1, 4}}}, {[][]uint64{{3}}}}, sinks)
}

func TestTickLooksUpTheLeaderOfAnOverdueLogOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, f := startIsolatedNode(t)
		lookupCount := 0
		f.config.GetLocalLeader = func(ids.LogID) ids.NodeID {
			lookupCount++
			return 0
		}
		for _, id := range []ids.NodeID{2, 3} {
			f.links[id] = &link{forwarder: f, node: id, origins: make(map[uint64]origin)}
		}
		for requestID := range uint64(maxAppends) {
			f.links[2].origins[requestID] = origin{sink: n, log: testLogID}
		}
		time.Sleep(overdueDelay)
		f.links[2].handleTick()
		require.Len(t, f.links[2].origins, maxAppends)
		require.Equal(t, 1, lookupCount)
	})
}
