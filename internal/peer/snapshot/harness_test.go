package snapshot

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/peer/fetcher"
	"github.com/saltmarsh/weir/internal/peer/liveness"
	"github.com/saltmarsh/weir/internal/peer/transfer"
	"github.com/saltmarsh/weir/internal/peer/transport"
	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/storage/engine"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/internal/storage/wal"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	testTimeout            = 60 * time.Second
	testLog     ids.LogID  = 2
	leaderID    ids.NodeID = 1
	followerID  ids.NodeID = 2
	receiverID  ids.NodeID = 3
)

// testNode is an apply engine, a transport on a loopback port and a Manager. It stands in for the replicas:
// the test submits entries directly, and every snapshot is accepted.
type testNode struct {
	*Manager
	id        ids.NodeID
	address   string
	engine    *engine.Engine
	wal       *wal.WAL
	transport *transport.Transport
	scheduler *iosched.Scheduler
	endpoint  *transfer.Endpoint
	fetcher   *fetcher.Fetcher
	suspected atomic.Uint32 // one node ID
	closeNode func()

	applied    map[ids.LogID]chan uint64
	indexMutex sync.Mutex
	installed  map[ids.LogID]uint64
}

// nodeSetup holds the parameters of a testNode. Options may change the Config, whose Store is the engine.
type nodeSetup struct {
	// isStalled, if not nil, selects the nodes that report a stalled disk.
	isStalled       func(ids.NodeID) bool
	fileSystem      vfs.FS
	directory       string
	logCount        int
	options         []func(*Config)
	progressTimeout time.Duration
}

// fetcherStore makes the fetcher export from the Store that the options have set.
type fetcherStore struct {
	*engine.Engine
	exporter Store
}

func (s fetcherStore) Export(log ids.LogID, from store.Position, buffer []byte) (store.Chunk, error) {
	return s.exporter.Export(log, from, buffer)
}

func startNode(t testing.TB, id ids.NodeID, setup nodeSetup) *testNode {
	if setup.fileSystem == nil {
		setup.fileSystem = vfs.NewMemFS()
	}
	logger := slog.New(slog.DiscardHandler)
	n := &testNode{id: id, applied: make(map[ids.LogID]chan uint64), installed: make(map[ids.LogID]uint64)}
	var err error
	n.wal, _, err = wal.Open(wal.Options{
		FS: setup.fileSystem, Directory: filepath.Join("/", setup.directory, "wal"), MinSegmentBytes: 256 << 10,
	})
	require.NoError(t, err)
	n.engine, err = engine.New(engine.Options{
		FS: setup.fileSystem, Directory: filepath.Join("/", setup.directory, "logs"), WAL: n.wal, Logger: logger,
		OnFailure: func(err error) { t.Errorf("node=%d: apply failed: %v", id, err) },
	})
	require.NoError(t, err)
	logCount := max(setup.logCount, 1)
	opened := make(chan error, logCount)
	for log := range ids.LogID(logCount) {
		n.applied[testLog+log] = make(chan uint64, 1)
		n.engine.Open(testLog+log, ids.NewReplicaID(id, 1), checkpoint.Checkpoint{}, n, func(_ []sequencer.Key, err error) { opened <- err })
	}
	for range logCount {
		require.NoError(t, <-opened)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	n.address = listener.Addr().String()
	n.transport, err = transport.New(transport.Config{
		Node: id, Listener: listener, Handler: n, DurablePosition: n.wal.DurablePosition, Logger: logger,
	})
	require.NoError(t, err)
	n.scheduler = iosched.New()
	n.endpoint = transfer.New(transfer.Config{
		Transport: n.transport, PeerStatus: n.getPeerStatus, Scheduler: n.scheduler, ProgressTimeout: setup.progressTimeout,
		GetHealth: setup.getHealth, Logger: logger,
	})
	config := Config{Node: id, Endpoint: n.endpoint, Store: n.engine, PeerStatus: n.getPeerStatus, Logger: logger}
	for _, option := range setup.options {
		option(&config)
	}
	n.fetcher = fetcher.New(fetcher.Config{Endpoint: n.endpoint, Store: fetcherStore{n.engine, config.Store}, Scheduler: n.scheduler})
	config.Fetcher = n.fetcher
	n.Manager = New(config)
	n.endpoint.Start()
	n.closeNode = sync.OnceFunc(func() {
		n.transport.Close()
		n.Close()
		n.endpoint.Close()
		require.NoError(t, n.engine.Close())
		require.NoError(t, n.wal.Close())
	})
	t.Cleanup(n.closeNode)
	return n
}

func connectNodes(nodes ...*testNode) {
	addresses := make(map[ids.NodeID]string)
	for _, n := range nodes {
		addresses[n.id] = n.address
	}
	for _, n := range nodes {
		n.transport.SetPeers(addresses)
	}
}

// startCluster returns three connected nodes, of which the receiver has the given setup.
func startCluster(t testing.TB, setup nodeSetup) (leader, follower, receiver *testNode) {
	sourceSetup := nodeSetup{logCount: setup.logCount}
	leader, follower, receiver = startNode(t, leaderID,
		sourceSetup), startNode(t, followerID, sourceSetup), startNode(t, receiverID, setup)
	connectNodes(leader, follower, receiver)
	return leader, follower, receiver
}

func (n *testNode) HandleMessages(ids.NodeID, transport.Lane, []raft.Message) {}
func (n *testNode) HandleLinkReset(ids.NodeID)                                {}
func (n *testNode) HandleDataLoss(error)                                      {}
func (n *testNode) OnCheckpoint(ids.LogID, uint64)                            {}
func (n *testNode) OnApplied(log ids.LogID, index uint64)                     { n.applied[log] <- index }

func (n *testNode) OnHistoryComplete(ids.LogID) {}

func (n *testNode) OnSnapshotReady(log ids.LogID, saved checkpoint.Checkpoint, _ sequencer.KeySuffix) {
	batch := wal.NewBatch()
	batch.AddSnapshot(log, ids.NewReplicaID(n.id, 1), saved.Index, checkpoint.Append(nil, &saved), false)
	n.wal.Submit(batch, func(err error) {
		n.indexMutex.Lock()
		n.installed[log] = saved.Index
		n.indexMutex.Unlock()
		n.engine.FinishInstall(log, err == nil)
	})
}

func (n *testNode) getPeerStatus(node ids.NodeID) liveness.PeerStatus {
	if uint32(node) == n.suspected.Load() {
		return liveness.PeerStatus{Cause: liveness.CauseSilent}
	}
	return liveness.PeerStatus{Alive: true}
}

func (n *testNode) getInstalledIndex(log ids.LogID) uint64 {
	n.indexMutex.Lock()
	defer n.indexMutex.Unlock()
	return n.installed[log]
}

func (n *testNode) requestRecovery(log ids.LogID, targetIndex uint64) {
	n.StartRecovery(Request{
		Log: log, TargetIndex: targetIndex, Leader: leaderID, Sources: []ids.NodeID{leaderID, followerID},
	})
}

func (n *testNode) waitUntilRecovered(t testing.TB) {
	t.Helper()
	waitUntil(t, "all recoveries end", func() bool { return n.Stats().RecoveryCount == 0 })
}

func (n *testNode) waitUntilReceived(t testing.TB, byteCount uint64) {
	t.Helper()
	waitUntil(t, "the transfer advances", func() bool { return n.Stats().ReceivedBytes >= byteCount })
}

func (n *testNode) getStoredBytes(t testing.TB, log ids.LogID) uint64 {
	status, err := n.engine.Status(log)
	require.NoError(t, err)
	return status.StoredBytes
}

// requireCopyOf checks that n has installed at least minIndex, with the bytes that source has on disk.
func (n *testNode) requireCopyOf(t testing.TB, source *testNode, log ids.LogID, minIndex uint64) {
	t.Helper()
	status, err := n.engine.Status(log)
	require.NoError(t, err)
	require.GreaterOrEqual(t, status.AppliedIndex, minIndex)
	require.Equal(t, status.AppliedIndex, n.getInstalledIndex(log))
	expected, err := source.engine.ComputeHash(context.Background(), log, status.NextOffset)
	require.NoError(t, err)
	actual, err := n.engine.ComputeHash(context.Background(), log, status.NextOffset)
	require.NoError(t, err)
	require.Equal(t, expected, actual, "log=%d", log)
}

// logWriter generates the committed entries of one log.
type logWriter struct {
	log    ids.LogID
	state  sequencer.State
	index  uint64
	random *rand.ChaCha8
	voters []ids.ReplicaID
}

func newLogWriter(log ids.LogID) *logWriter {
	return &logWriter{
		log: log, random: rand.NewChaCha8([32]byte{byte(log), byte(log >> 8)}),
		voters: []ids.ReplicaID{ids.NewReplicaID(leaderID, 1)},
	}
}

// appendRecords applies recordCount appends of one random value each on nodes.
func (w *logWriter) appendRecords(recordCount, valueBytes int, nodes ...*testNode) {
	value := make([]byte, valueBytes)
	for recordCount > 0 {
		payloads := make([][]byte, min(recordCount, 1+(512<<10)/valueBytes))
		for i := range payloads {
			_, _ = w.random.Read(value) // ChaCha8.Read never fails.
			payloads[i] = record.Append(sequencer.AppendHeader(nil, &sequencer.Header{RecordCount: 1}), record.Record{Value: value})
		}
		w.applyPayloads(payloads, nodes...)
		recordCount -= len(payloads)
	}
}

func (w *logWriter) applyPayloads(payloads [][]byte, nodes ...*testNode) {
	task := checkpoint.ApplyTask{
		Configuration: raft.Configuration{Voters: w.voters},
	}
	if w.index == 0 {
		payloads = slices.Insert(payloads, 0, sequencer.EncodeBeginHistory(1, 0, sequencer.Settings{}))
	}
	for _, data := range payloads {
		w.index++
		task.Entries = append(task.Entries, checkpoint.CommittedEntry{
			Entry:  raft.Entry{Index: w.index, Term: 1, Size: uint32(len(data)), Data: data},
			Result: w.state.Sequence(w.index, 1, data),
		})
	}
	for _, n := range nodes {
		n.engine.Submit(w.log, task)
	}
	for _, n := range nodes {
		// The engine applies a large task in slices.
		for appliedIndex := uint64(0); appliedIndex < w.index; {
			appliedIndex = <-n.applied[w.log]
		}
	}
}

// repeatInBackground calls write once per interval until the returned function is called.
func repeatInBackground(t testing.TB, interval time.Duration, write func()) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var writer sync.WaitGroup
	writer.Go(func() {
		for next := time.Now(); ctx.Err() == nil; next = next.Add(interval) {
			if timer.Wait(ctx, time.Until(next)) {
				write()
			}
		}
	})
	stop = func() { cancel(); writer.Wait() }
	t.Cleanup(stop)
	return stop
}

// slowStore imports at bytesPerSecond.
type slowStore struct {
	Store
	bytesPerSecond float64
}

func (s slowStore) Import(ctx context.Context, log ids.LogID, chunk store.Chunk) (store.Position, error) {
	time.Sleep(time.Duration(float64(len(chunk.Frames)) / s.bytesPerSecond * float64(time.Second)))
	return s.Store.Import(ctx, log, chunk)
}

func withRateLimit(bytesPerSecond float64) func(*Config) {
	return func(c *Config) { c.Store = slowStore{c.Store, bytesPerSecond} }
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testTimeout, 2*time.Millisecond, "timeout waiting until %s", description)
}

func (s nodeSetup) getHealth(node ids.NodeID) health.Report {
	if s.isStalled != nil && s.isStalled(node) {
		return health.Report{FsyncDelay: time.Second}
	}
	return health.Report{}
}
