package forward

import (
	"context"
	"errors"
	"net"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/server/security"
	"github.com/saltmarsh/weir/test/virtual/bubble"
)

const (
	leaderID, localID = ids.NodeID(1), ids.NodeID(2)
	leaderAddress     = "leader:7400"
	commitDuration    = 10 * time.Millisecond
	// localOffset is the result of an append on the forwarding node.
	localOffset = 1 << 20
)

// attempt is an append as the leader received it.
type attempt struct {
	isStreamed    bool
	authorization string
	producerID    uint64
	sendTimeMs    uint64
}

// leaderState is what a test sets and reads of a fakeLeader.
type leaderState struct {
	// attempts is indexed by the expected offset, which is also an append's result.
	attempts map[uint64][]attempt
	// streamError ends a stream that receives an append, and streamResult replaces the append's result.
	streamError            error
	streamResult           *weirv1.Error
	unaryError             error
	isSilent, hasNoClock   bool
	isOverloaded           bool
	localLeader            ids.NodeID
	streamCount, pollCount int
}

// fakeLeader is the Cluster of a Forwarder, and the service of every other node.
type fakeLeader struct {
	weirv1.UnimplementedLogServiceServer
	forwarder  *Forwarder
	catalog    *catalog.State
	log        catalog.Log
	connection *grpc.ClientConn
	startTime  time.Time

	mutex sync.Mutex
	state leaderState
}

func newFakeLeader(t *testing.T) *fakeLeader {
	nodes := []catalog.Node{{ID: leaderID, Name: "n1", Address: leaderAddress}, {ID: localID, Name: "n2"},
		{ID: 3, Name: "n3"}}
	l := &fakeLeader{
		log:       catalog.NewLog(100, "payments", []ids.NodeID{leaderID, localID, 3}),
		catalog:   catalog.NewState("test", nodes[0]).Apply(&catalog.Delta{PutNodes: nodes}),
		startTime: time.Now().Add(-time.Hour),
		state:     leaderState{attempts: map[uint64][]attempt{}, localLeader: leaderID},
	}
	listener := bufconn.Listen(1 << 20)
	server := grpc.NewServer()
	weirv1.RegisterLogServiceServer(server, l)
	go func() { _ = server.Serve(listener) }()
	var err error
	l.connection, err = grpc.NewClient("passthrough:///leader", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			return listener.DialContext(ctx)
		}))
	require.NoError(t, err)
	t.Cleanup(func() {
		assert.NoError(t, l.connection.Close())
		server.Stop()
		time.Sleep(time.Second) // A probe outlives its call.
	})
	l.forwarder = New(Config{
		Cluster: l, Codec: weirv1.Codec{}, Stopped: t.Context().Done(),
		ResolveLog:     func(context.Context, string) (*catalog.Log, error) { return &l.log, nil },
		GetLocalLeader: func(ids.LogID) ids.NodeID { return l.getState().localLeader },
	})
	return l
}

func (l *fakeLeader) Catalog() *catalog.State                           { return l.catalog }
func (*fakeLeader) NodeID() ids.NodeID                                  { return localID }
func (l *fakeLeader) ExtendTimeout(timeout time.Duration) time.Duration { return timeout }

func (l *fakeLeader) SelectConnection(ids.NodeID) (*grpc.ClientConn, error) { return l.connection, nil }

func (l *fakeLeader) updateState(update func(*leaderState)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	update(&l.state)
}

func (l *fakeLeader) getState() (state leaderState) {
	l.updateState(func(current *leaderState) { state = *current })
	return state
}

func (l *fakeLeader) addAttempt(ctx context.Context, offset uint64, added attempt) {
	added.authorization = security.GetAuthorization(ctx)
	l.updateState(func(state *leaderState) { state.attempts[offset] = append(state.attempts[offset], added) })
}

func (l *fakeLeader) readClock() uint64 {
	if l.getState().hasNoClock {
		return 0
	}
	return uint64(time.Since(l.startTime).Milliseconds())
}

func (l *fakeLeader) GetRoutes(_ context.Context, request *weirv1.GetRoutesRequest) (*weirv1.GetRoutesResponse, error) {
	l.updateState(func(state *leaderState) { state.pollCount += len(request.Logs) })
	return &weirv1.GetRoutesResponse{Routes: []*weirv1.Route{{LeaderAddress: leaderAddress}}}, nil
}

func (l *fakeLeader) Append(ctx context.Context, request *weirv1.AppendRequest) (*weirv1.AppendResponse, error) {
	l.addAttempt(ctx, request.GetExpectedOffset(), attempt{producerID: request.Producer.GetId()})
	time.Sleep(commitDuration)
	return &weirv1.AppendResponse{Offset: request.GetExpectedOffset()}, l.getState().unaryError
}

func (l *fakeLeader) AppendStream(stream weirv1.LogService_AppendStreamServer) error {
	l.updateState(func(state *leaderState) { state.streamCount++ })
	defer l.updateState(func(state *leaderState) { state.streamCount-- })
	var results []*weirv1.AppendResult
	for {
		sendErr := stream.Send(&weirv1.AppendStreamResponse{
			NodeTimeMs: l.readClock(), Results: results, IsOverloaded: l.getState().isOverloaded,
		})
		request, err := stream.Recv()
		results = nil
		state := l.getState()
		for _, message := range request.GetAppends() {
			l.addAttempt(stream.Context(), message.GetExpectedOffset(),
				attempt{isStreamed: true, producerID: message.Producer.GetId(), sendTimeMs: message.SendTimeMs})
			if !state.isSilent {
				results = append(results, &weirv1.AppendResult{
					RequestId: message.RequestId, Offset: message.GetExpectedOffset(), Error: state.streamResult,
				})
			}
		}
		if state.streamError != nil {
			return state.streamError
		}
		if err := errors.Join(sendErr, err); err != nil {
			return err
		}
	}
}

// forwardAppend returns the offset of an append that has its own producer.
func (l *fakeLeader) forwardAppend(ctx context.Context, token string, offset uint64, valueBytes int) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, weirv1.DefaultAppendTimeout)
	defer cancel()
	ctx = metadata.NewIncomingContext(ctx, metadata.Pairs("authorization", token))
	request := &weirv1.AppendRequest{
		ExpectedOffset: &offset, Producer: &weirv1.Producer{Id: offset + 1},
		Records: []*weirv1.Record{{Value: make([]byte, valueBytes)}},
	}
	response, err := Append(ctx, l.forwarder, Call[*weirv1.AppendResponse]{
		CallLocal: func(context.Context, ids.LogID) (*weirv1.AppendResponse, error) {
			if leader := l.getState().localLeader; leader != localID {
				return nil, &node.NotLeaderError{Leader: leader}
			}
			return &weirv1.AppendResponse{Offset: localOffset}, nil
		},
		CallRemote: func(
			ctx context.Context, client weirv1.LogServiceClient, options ...grpc.CallOption,
		) (*weirv1.AppendResponse, error) {
			return client.Append(ctx, request, options...)
		},
	}, request, time.Time{})
	return response.GetOffset(), err
}

// forwardConcurrently requires that each of count appends gets its own offset.
func (l *fakeLeader) forwardConcurrently(t *testing.T, token string, firstOffset, count uint64) {
	var appends sync.WaitGroup
	for offset := firstOffset; offset < firstOffset+count; offset++ {
		appends.Go(func() {
			actualOffset, err := l.forwardAppend(t.Context(), token, offset, 1)
			assert.NoError(t, err)
			assert.Equal(t, offset, actualOffset)
		})
	}
	appends.Wait()
}

func (l *fakeLeader) openStream(t *testing.T, token string) {
	l.forwardConcurrently(t, token, 10_000, minStreamAppends)
	synctest.Wait()
}

func TestConcurrentAppendsShareOneStreamPerToken(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		const tokenCount, appendCount = 2, 3 * maxRequestAppends
		l := newFakeLeader(t)
		for index := range uint64(tokenCount) {
			token := strconv.FormatUint(index, 10)
			l.openStream(t, token)
			sendTimeMs := l.readClock()
			l.forwardConcurrently(t, token, index*appendCount, appendCount)
			for offset := index * appendCount; offset < (index+1)*appendCount; offset++ {
				expected := attempt{isStreamed: true, authorization: token, producerID: offset + 1, sendTimeMs: sendTimeMs}
				require.Equal(t, []attempt{expected}, l.getState().attempts[offset])
			}
		}
		require.Equal(t, tokenCount, l.getState().streamCount)

		time.Sleep(3 * streamIdleInterval)
		synctest.Wait()
		require.Zero(t, l.getState().streamCount)
		require.Empty(t, l.forwarder.streams.destinations)
	})
}

func TestLargeAppendsAndOldLeadersGetUnaryCalls(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		for valueBytes, hasNoClock := range map[int]bool{maxStreamedAppendBytes: false, 1: true} {
			l := newFakeLeader(t)
			l.updateState(func(state *leaderState) { state.hasNoClock = hasNoClock })
			l.openStream(t, "")
			_, err := l.forwardAppend(t.Context(), "", 0, valueBytes)
			require.NoError(t, err)
			require.Equal(t, []attempt{{producerID: 1}}, l.getState().attempts[0])
		}
	})
}

// The unary call that follows a failure of the stream is refused.
func TestStreamedAppendIsRefusedOnlyIfItCannotBeStored(t *testing.T) {
	const denied, busy = weirv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED, weirv1.ErrorCode_ERROR_CODE_BUSY
	const timeout = weirv1.ErrorCode_ERROR_CODE_TIMEOUT
	bubble.RunParallel(t, func(t *testing.T) {
		for index, testCase := range []struct {
			streamError  error
			streamResult *weirv1.Error
			expectedCode weirv1.ErrorCode
		}{
			{streamError: status.Error(codes.Unavailable, "stopping"), expectedCode: timeout},
			{streamError: weirv1.Errorf(busy, "the stream is refused"), expectedCode: timeout},
			{streamError: security.ErrUnknownToken, expectedCode: denied},
			{streamResult: &weirv1.Error{Code: weirv1.ErrorCode_ERROR_CODE_NOT_FOUND}, expectedCode: denied},
			{streamResult: &weirv1.Error{Code: timeout}, expectedCode: timeout},
			{streamResult: &weirv1.Error{Code: busy}, expectedCode: busy},
		} {
			l := newFakeLeader(t)
			l.openStream(t, "")
			l.updateState(func(state *leaderState) {
				state.streamError = testCase.streamError
				state.streamResult = testCase.streamResult
				state.unaryError = weirv1.Errorf(denied, "denied")
			})
			_, err := l.forwardAppend(t.Context(), "", 0, 1)
			require.Equal(t, testCase.expectedCode, weirv1.ExtractError(err).GetCode(), "index=%d", index)
			require.True(t, l.getState().attempts[0][0].isStreamed)
		}
	})
}

func TestStreamedAppendLeavesASilentLeader(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		l := newFakeLeader(t)
		l.openStream(t, "")
		l.updateState(func(state *leaderState) { state.isSilent = true })
		const electionDelay = 300 * time.Millisecond
		time.AfterFunc(electionDelay, func() { l.updateState(func(state *leaderState) { state.localLeader = localID }) })
		startTime := time.Now()
		offset, err := l.forwardAppend(t.Context(), "", 0, 1)
		require.NoError(t, err)
		require.EqualValues(t, localOffset, offset)
		require.LessOrEqual(t, time.Since(startTime), electionDelay+probeInterval+retryDelay)
		require.Positive(t, l.getState().pollCount)
	})
}

func TestDelayedAppendCausesNoProbeWhileItsLeaderResponds(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		lacksReplica, isOverloaded bool
		responseInterval           time.Duration
	}{
		"follower":          {responseInterval: leaderCheckInterval / 2},
		"no replica":        {lacksReplica: true, responseInterval: leaderCheckInterval / 2},
		"overloaded leader": {isOverloaded: true, responseInterval: 5 * leaderCheckInterval},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.RunParallel(t, func(t *testing.T) {
				l := newFakeLeader(t)
				if testCase.lacksReplica {
					l.removeLocalReplica()
				}
				l.openStream(t, "")
				// Each request still gets a response, without results.
				l.updateState(func(state *leaderState) { state.isSilent, state.isOverloaded = true, testCase.isOverloaded })
				var appends sync.WaitGroup
				defer appends.Wait()
				for offset := range uint64(20) {
					appends.Go(func() {
						_, err := l.forwardAppend(t.Context(), "", offset, 1)
						assert.Equal(t, weirv1.ErrorCode_ERROR_CODE_TIMEOUT, weirv1.ExtractError(err).GetCode())
					})
					time.Sleep(testCase.responseInterval)
				}
				require.Zero(t, l.getState().pollCount)
			})
		})
	}
}

// removeLocalReplica leaves the leader in the cache, as a probe would.
func (l *fakeLeader) removeLocalReplica() {
	l.log = catalog.NewLog(l.log.ID, l.log.Name, []ids.NodeID{leaderID, 3})
	l.updateState(func(state *leaderState) { state.localLeader = 0 })
	l.forwarder.leaders.store(l.log.ID, leaderID)
}

func TestLeaderIsProbedAgainOnlyAfterItsSilence(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		l := newFakeLeader(t)
		l.removeLocalReplica()
		l.openStream(t, "")
		l.updateState(func(state *leaderState) { state.streamResult = &weirv1.Error{Code: weirv1.ErrorCode_ERROR_CODE_BUSY} })
		for offset := range uint64(20) {
			_, err := l.forwardAppend(t.Context(), "", offset, 1)
			require.Equal(t, weirv1.ErrorCode_ERROR_CODE_BUSY, weirv1.ExtractError(err).GetCode())
			time.Sleep(leaderCheckInterval / 2)
		}
		require.Zero(t, l.getState().pollCount)
		time.Sleep(leaderCacheLifetime)
		require.Zero(t, l.forwarder.leaders.load(l.log.ID))
	})
}
