package server

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/sys/iolock"
	"github.com/saltmarsh/weir/test/virtual/network"
)

const (
	testHost              = "127.0.0.1"
	testLogName           = "orders"
	testLogID   ids.LogID = 2
)

// fixture is four real servers over one fake log, which has replicas on nodes 1 to 3. Node 1 leads.
type fixture struct {
	sockets *network.Process
	state   *catalog.State
	members map[ids.NodeID]*fakeMember
	leader  atomic.Uint32

	mutex   iolock.Mutex
	records []record.Stored
	// interceptAppend, if set, runs on the leader before an append, which it may fail.
	interceptAppend func(node.Append) error
	// offsets holds the result of each append that had a producer.
	offsets map[string]uint64
	// appendCount counts the appends that reached the leader.
	appendCount        int
	registrationCount  int
	registrationErrors []weirv1.ErrorCode
	// authorization holds the Authorization headers of the latest of them.
	authorization []string
}

// fakeMember is the Cluster and the Node of one server.
type fakeMember struct {
	Node
	fixture    *fixture
	id         ids.NodeID
	server     *Server
	connection *grpc.ClientConn
	client     weirv1.LogServiceClient
	httpURL    string
	isJoined   atomic.Bool
	// isFrozen makes a call, once executed, elect node 3 and wait until its caller gives up.
	isFrozen        atomic.Bool
	isOverloaded    atomic.Bool
	submissionCount atomic.Int64
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{members: make(map[ids.NodeID]*fakeMember), offsets: make(map[string]uint64)}
	f.sockets = network.New(0).StartProcess(testHost)
	// A probe for the leader outlives its server by up to its timeout, and the bubble must outlive both.
	t.Cleanup(func() { time.Sleep(time.Second) })
	f.leader.Store(1)
	delta := &catalog.Delta{PutLogs: []catalog.Log{catalog.NewLog(testLogID, testLogName, []ids.NodeID{1, 2, 3})}}
	var startFunctions []func()
	for id := ids.NodeID(1); id <= 4; id++ {
		grpcListener := f.listen(t, 7400+int(id))
		httpListener := f.listen(t, 7500+int(id))
		delta.PutNodes = append(delta.PutNodes, catalog.Node{
			ID: id, Name: fmt.Sprintf("n%d", id), Address: grpcListener.Addr().String(),
		})
		connection := f.connect(t, grpcListener.Addr().String())
		member := &fakeMember{
			fixture: f, id: id, connection: connection, client: weirv1.NewLogServiceClient(connection),
			httpURL: "http://" + httpListener.Addr().String(),
		}
		member.isJoined.Store(true)
		member.server = New(Config{
			Cluster: member, LocalNode: member.getLocalNode, Admin: weirv1.UnimplementedAdminServiceServer{}, Metrics: prometheus.NewRegistry(),
			MaxAppendBytes: 1 << 20, MemoryBytes: 128 << 20, Logger: slog.New(slog.DiscardHandler),
		})
		f.members[id] = member
		startFunctions = append(startFunctions, func() {
			serveResult := make(chan error, 1)
			go func() { serveResult <- member.server.Serve(t.Context(), grpcListener, httpListener) }()
			t.Cleanup(func() {
				assert.NoError(t, connection.Close())
				assert.NoError(t, <-serveResult)
			})
		})
	}
	f.state = catalog.NewState("test", delta.PutNodes[0]).Apply(delta)
	for _, startServer := range startFunctions {
		startServer()
	}
	return f
}

// connect returns a connection to address that closes with the test.
func (f *fixture) connect(t *testing.T, address string, options ...grpc.DialOption) *grpc.ClientConn {
	defaults := []grpc.DialOption{
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithContextDialer(f.sockets.Dial),
	}
	connection, err := grpc.NewClient("passthrough:///"+address, append(defaults, options...)...)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func (f *fixture) listen(t *testing.T, port int) net.Listener {
	listener, err := f.sockets.Listen(net.JoinHostPort(testHost, strconv.Itoa(port)))
	require.NoError(t, err)
	return listener
}

func (f *fixture) setAppendInterceptor(intercept func(node.Append) error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.interceptAppend = intercept
}

func (f *fixture) getAppendCount() int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.appendCount
}

func newAppendRequest(value string) *weirv1.AppendRequest {
	return &weirv1.AppendRequest{Log: testLogName, Records: []*weirv1.Record{{Value: []byte(value)}}}
}

func requireErrorCode(t *testing.T, expectedCode weirv1.ErrorCode, err error) {
	t.Helper()
	require.Equal(t, expectedCode, weirv1.ExtractError(err).GetCode(), "err=%v", err)
}

func (m *fakeMember) getLocalNode() Node {
	if !m.isJoined.Load() {
		return nil
	}
	return m
}

func (m *fakeMember) Catalog() *catalog.State { return m.fixture.state }
func (m *fakeMember) NodeID() ids.NodeID      { return m.id }
func (m *fakeMember) Ready() bool             { return m.isJoined.Load() }

func (m *fakeMember) RefreshCatalog(context.Context) {}

func (m *fakeMember) SyncCatalog(context.Context) (*catalog.State, error) {
	return m.fixture.state, nil
}

func (m *fakeMember) ResolveLog(_ context.Context, name string) (*catalog.Log, error) {
	return m.fixture.state.FindLog(name)
}

func (*fakeMember) FindTunnelHop(ids.NodeID) ids.NodeID { return 0 }

func (m *fakeMember) Connection(id ids.NodeID) (*grpc.ClientConn, error) {
	return m.fixture.members[id].connection, nil
}

func (m *fakeMember) ExtendTimeout(timeout time.Duration) time.Duration { return timeout }

func (m *fakeMember) SelectConnection(id ids.NodeID) (*grpc.ClientConn, error) {
	return m.Connection(id)
}

func (m *fakeMember) GetSuspicionDuration(ids.NodeID) time.Duration { return 0 }

func (m *fakeMember) FindLeadership(log ids.LogID) node.Leadership {
	return node.Leadership{Node: m.Leader(log)}
}

func (m *fakeMember) Leader(log ids.LogID) ids.NodeID {
	if log != testLogID || m.fixture.state.Log(log).ReplicaOn(m.id) == 0 {
		return 0
	}
	return ids.NodeID(m.fixture.leader.Load())
}

func (m *fakeMember) checkLeadership(log ids.LogID) error {
	if leader := m.Leader(log); leader != m.id {
		return &node.NotLeaderError{Leader: leader}
	}
	return nil
}

// checkSequence refuses the second append of an epoch that lacks its first one, with the next of registrationErrors
// or else as a gap.
func (f *fixture) checkSequence(producer *weirv1.Producer) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	_, hasFirst := f.offsets[fmt.Sprint(producer.GetId(), producer.GetEpoch(), weirv1.FirstSequence)]
	if hasFirst || producer.GetSequence() != weirv1.FirstSequence+1 {
		return nil
	}
	code := weirv1.ErrorCode_ERROR_CODE_SEQUENCE_GAP
	f.registrationCount++
	if f.registrationCount <= len(f.registrationErrors) {
		code = f.registrationErrors[f.registrationCount-1]
	}
	return weirv1.Errorf(code, "registration")
}

func (m *fakeMember) Append(ctx context.Context, request node.Append) (node.AppendResult, error) {
	result := node.AppendResult{RequestID: request.RequestID, Err: m.checkLeadership(request.Log)}
	if result.Err != nil {
		return result, result.Err
	}
	f := m.fixture
	// A registration is answered even by a frozen member, so that a test's fault meets an attempt that can be stored.
	result.Err = f.checkSequence(request.Producer)
	if result.Err != nil {
		return result, result.Err
	}
	defer m.waitWhileFrozen(ctx)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.appendCount++
	f.authorization = metadata.ValueFromIncomingContext(ctx, "authorization")
	if f.interceptAppend != nil {
		result.Err = f.interceptAppend(request)
		if result.Err != nil {
			return result, result.Err
		}
	}
	if producer := request.Producer; producer.GetId() != 0 {
		key := fmt.Sprint(producer.Id, producer.Epoch, producer.Sequence)
		result.Offset, result.Duplicate = f.offsets[key]
		if result.Duplicate {
			return result, nil
		}
		f.offsets[key] = uint64(len(f.records))
	}
	result.Offset = uint64(len(f.records))
	for _, appended := range request.Records {
		f.records = append(f.records, record.Stored{
			Offset: uint64(len(f.records)),
			Record: record.Record{Key: bytes.Clone(appended.Key), Value: bytes.Clone(appended.Value)},
		})
	}
	return result, nil
}

func (m *fakeMember) SubmitAppends(appends []node.Append, sink node.AppendSink) {
	m.submissionCount.Add(1)
	results := make([]node.AppendResult, len(appends))
	for index, request := range appends {
		results[index], _ = m.Append(context.Background(), request)
	}
	go sink.CompleteAppends(results)
}

func (*fakeMember) RecordClientDelay(time.Duration, int) {}

func (m *fakeMember) IsOverloaded() bool { return m.isOverloaded.Load() }

func (m *fakeMember) GetBatchPeriod() (time.Duration, bool) { return 0, true }

func (m *fakeMember) waitWhileFrozen(ctx context.Context) {
	if m.isFrozen.Load() {
		m.fixture.leader.Store(3)
		<-ctx.Done()
	}
}

func (m *fakeMember) UpdateCursor(ctx context.Context, update node.CursorUpdate) (uint64, error) {
	err := m.checkLeadership(update.Log)
	m.waitWhileFrozen(ctx)
	return 0, err
}

func (m *fakeMember) Read(ctx context.Context, request node.ReadRequest) (node.ReadResult, error) {
	if err := m.checkLeadership(request.Log); err != nil {
		return node.ReadResult{}, err
	}
	if request.WaitsForRecord {
		if err := m.WaitForOffset(ctx, request.Log, *request.From); err != nil {
			return node.ReadResult{}, err
		}
	}
	m.waitWhileFrozen(ctx)
	m.fixture.mutex.Lock()
	defer m.fixture.mutex.Unlock()
	result := node.ReadResult{EndOffset: uint64(len(m.fixture.records))}
	if request.From != nil {
		result.NextOffset = *request.From
	}
	for sizeBytes := 0; result.NextOffset < result.EndOffset && len(result.Records) < request.Limit &&
		sizeBytes < request.MaxBytes; result.NextOffset++ {
		sizeBytes += m.fixture.records[result.NextOffset].EncodedSize()
		result.Records = append(result.Records, m.fixture.records[result.NextOffset])
	}
	return result, nil
}

func (m *fakeMember) WaitForOffset(ctx context.Context, log ids.LogID, offset uint64) error {
	for ctx.Err() == nil {
		if result, err := m.Read(ctx, node.ReadRequest{Log: log}); err != nil || result.EndOffset > offset {
			return err
		}
		time.Sleep(time.Millisecond)
	}
	return ctx.Err()
}

func (m *fakeMember) ListCursors(context.Context, ids.LogID) ([]*weirv1.Cursor, error) {
	return nil, nil
}
