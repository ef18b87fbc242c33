package fetcher

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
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
	"github.com/saltmarsh/weir/internal/peer/liveness"
	"github.com/saltmarsh/weir/internal/peer/transfer"
	"github.com/saltmarsh/weir/internal/peer/transport"
	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/storage/engine"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/internal/storage/wal"
	"github.com/saltmarsh/weir/test/virtual/bubble"
	"github.com/saltmarsh/weir/test/virtual/network"
)

const (
	testLog         ids.LogID = 2
	entriesPerSeal            = 10
	testKeyCount              = 7
	testWaitTimeout           = 10 * time.Minute
)

// history is a committed log, which has a seal after every entriesPerSeal entries.
type history struct {
	log     ids.LogID
	state   sequencer.State
	entries []checkpoint.CommittedEntry
	records []record.Stored
}

func newHistory(log ids.LogID, seed byte, entryCount, valueBytes int) *history {
	h := &history{log: log}
	h.addEntry(raft.EntryControl, sequencer.EncodeBeginHistory(uint64(seed)+1, 0, sequencer.Settings{}))
	random := rand.NewChaCha8([32]byte{seed})
	for len(h.entries) < entryCount {
		if len(h.entries)%entriesPerSeal == 0 {
			h.addEntry(raft.EntryControl, sequencer.EncodeSeal())
			continue
		}
		r := record.Record{
			Key: fmt.Appendf(nil, "key-%d", len(h.entries)%testKeyCount), Value: make([]byte, valueBytes+len(h.entries)%3*200),
			HasProducerTime: true, ProducerTime: int64(random.Uint64()%100) + int64(len(h.entries)),
		}
		_, _ = random.Read(r.Value) // ChaCha8.Read never fails.
		result := h.addEntry(raft.EntryClient, record.Append(sequencer.AppendHeader(nil, &sequencer.Header{RecordCount: 1}), r))
		h.records = append(h.records, record.Stored{Record: r, Offset: result.Offset, Timestamp: result.Timestamp})
	}
	return h
}

func (h *history) addEntry(kind raft.EntryKind, data []byte) sequencer.Result {
	index := uint64(len(h.entries) + 1)
	var payload sequencer.Payload
	if err := payload.Decode(data); err != nil {
		panic(err)
	}
	payload.Stamp(data, int64(index)*10, time.Duration(index)*time.Second, time.Minute)
	result := h.state.Sequence(index, 1, data)
	entry := raft.Entry{Index: index, Term: 1, Kind: kind, Size: uint32(len(data)), Data: data}
	h.entries = append(h.entries, checkpoint.CommittedEntry{Entry: entry, Result: result})
	return result
}

// testCluster has nodes on a simulated network, each of which lists all others as the sources of every log.
type testCluster struct {
	t       *testing.T
	network *network.Network
	nodes   []*testNode
	// suspected maps the ID of a suspected node to true, and stalled that of a node with a stalled disk.
	suspected, stalled sync.Map
}

func (c *testCluster) getHealth(node ids.NodeID) health.Report {
	if _, isStalled := c.stalled.Load(node); isStalled {
		return health.Report{FsyncDelay: time.Second}
	}
	return health.Report{}
}

// testNode is an engine and a Fetcher. It stands in for the replicas: the test submits entries and installs tails.
type testNode struct {
	*Fetcher
	t          *testing.T
	id         ids.NodeID
	name       string
	files      *vfs.MemFS
	engine     *engine.Engine
	wal        *wal.WAL
	isDeferred atomic.Bool
	// completedLogs receives each log whose history becomes complete.
	completedLogs chan ids.LogID
}

// runCluster calls test in virtual time. configure may be nil.
func runCluster(t *testing.T, nodeCount int, configure func(ids.NodeID, *Config), test func(t *testing.T, c *testCluster)) {
	bubble.RunParallel(t, func(t *testing.T) {
		c := &testCluster{t: t, network: network.New(1)}
		addresses := map[ids.NodeID]string{}
		for id := ids.NodeID(1); int(id) <= nodeCount; id++ {
			addresses[id] = fmt.Sprintf("n%d:7000", id)
		}
		for id := ids.NodeID(1); int(id) <= nodeCount; id++ {
			c.nodes = append(c.nodes, c.startNode(id, addresses, configure))
		}
		test(t, c)
	})
}

func (c *testCluster) startNode(id ids.NodeID, addresses map[ids.NodeID]string, configure func(ids.NodeID, *Config)) *testNode {
	t, logger, scheduler := c.t, slog.New(slog.DiscardHandler), iosched.New()
	n := &testNode{t: t, id: id, name: fmt.Sprintf("n%d", id), files: vfs.NewMemFS(), completedLogs: make(chan ids.LogID, 100)}
	var err error
	n.wal, _, err = wal.Open(wal.Options{FS: n.files, Directory: "/wal", MinSegmentBytes: 256 << 10})
	require.NoError(t, err)
	n.engine, err = engine.New(engine.Options{
		FS: n.files, Directory: "/store", WAL: n.wal, Logger: logger, OnMissingRange: func(log ids.LogID) { n.RequestFill(log) },
		OnFailure: func(err error) { t.Errorf("node=%d: apply failed: %v", id, err) },
	})
	require.NoError(t, err)
	process := c.network.StartProcess(n.name)
	listener, err := process.Listen(addresses[id])
	require.NoError(t, err)
	peers, err := transport.New(transport.Config{
		Node: id, Listener: listener, Network: process, Handler: n, DurablePosition: n.wal.DurablePosition, Logger: logger,
	})
	require.NoError(t, err)
	peers.SetPeers(addresses)
	config := Config{
		Endpoint: transfer.New(transfer.Config{
			Transport: peers, Scheduler: scheduler, PeerStatus: c.getPeerStatus, Logger: logger,
			GetHealth: c.getHealth,
		}),
		Store: n.engine, Scheduler: scheduler, MemoryBytes: 16 << 20, Logger: logger,
		FindPlacements:    func(logs ...ids.LogID) map[ids.LogID]Placement { return n.findPlacements(len(addresses), logs) },
		GetHostedReplica:  func(ids.LogID) ids.ReplicaID { return ids.NewReplicaID(id, 1) },
		GetMoveRateLimit:  func() float64 { return 0 },
		GetClusterVersion: func() ids.ClusterVersion { return ids.ClusterVersion4 },
	}
	if configure != nil {
		configure(id, &config)
	}
	n.Fetcher = New(config)
	config.Endpoint.Start()
	n.isDeferred.Store(true)
	var filler sync.WaitGroup
	filler.Go(func() { n.FillMissingRanges(t.Context()) })
	t.Cleanup(func() {
		filler.Wait()
		peers.Close()
		config.Endpoint.Close()
		require.NoError(t, n.engine.Close())
		require.NoError(t, n.wal.Close())
	})
	return n
}

func (c *testCluster) getPeerStatus(node ids.NodeID) liveness.PeerStatus {
	if _, isSuspected := c.suspected.Load(node); isSuspected {
		return liveness.PeerStatus{Cause: liveness.CauseSilent}
	}
	return liveness.PeerStatus{Alive: true}
}

func (c *testCluster) setLink(n *testNode, conditions network.Conditions) {
	c.network.SetInterface(n.name, conditions, network.Conditions{})
}

func (n *testNode) findPlacements(nodeCount int, logs []ids.LogID) map[ids.LogID]Placement {
	placement := Placement{VoterCount: 3, DefersHistory: n.isDeferred.Load()}
	for id := ids.NodeID(1); int(id) <= nodeCount; id++ {
		if id != n.id {
			placement.Replicas = append(placement.Replicas, ids.NewReplicaID(id, 1))
		}
	}
	placements := map[ids.LogID]Placement{}
	for _, log := range logs {
		placements[log] = placement
	}
	return placements
}

func (n *testNode) HandleMessages(ids.NodeID, transport.Lane, []raft.Message) {}
func (n *testNode) HandleLinkReset(ids.NodeID)                                {}
func (n *testNode) HandleDataLoss(error)                                      {}
func (n *testNode) OnCheckpoint(ids.LogID, uint64)                            {}
func (n *testNode) OnApplied(ids.LogID, uint64)                               {}
func (n *testNode) OnHistoryComplete(log ids.LogID)                           { n.completedLogs <- log }

func (n *testNode) OnSnapshotReady(log ids.LogID, saved checkpoint.Checkpoint, _ sequencer.KeySuffix) {
	batch := wal.NewBatch()
	batch.AddSnapshot(log, ids.NewReplicaID(n.id, 1), saved.Index, checkpoint.Append(nil, &saved), false)
	n.wal.Submit(batch, func(err error) { n.engine.FinishInstall(log, err == nil) })
}

// openLog does nothing if log is open, and returns its applied index.
func (n *testNode) openLog(log ids.LogID) uint64 {
	if status, err := n.engine.Status(log); err == nil {
		return status.AppliedIndex
	}
	opened := make(chan error)
	n.engine.Open(log, ids.NewReplicaID(n.id, 1), checkpoint.Checkpoint{}, n, func(_ []sequencer.Key, err error) { opened <- err })
	require.NoError(n.t, <-opened)
	return 0
}

// applyEntries makes n apply h up to index.
func (n *testNode) applyEntries(h *history, index int) {
	n.engine.Submit(h.log, checkpoint.ApplyTask{
		Entries:       slices.Clone(h.entries[n.openLog(h.log):index]),
		Configuration: raft.Configuration{Voters: []ids.ReplicaID{ids.NewReplicaID(1, 1)}},
	})
	n.waitUntil("the entries are applied", func() bool { return n.openLog(h.log) == uint64(index) })
}

// installTail gives n the state of source, and a missing range for the records between their ends.
func (n *testNode) installTail(log ids.LogID, source *testNode) {
	n.openLog(log)
	end, err := n.engine.GetAppliedEnd(log)
	require.NoError(n.t, err)
	tail, err := source.engine.CreateTail(log, end)
	require.NoError(n.t, err)
	require.NoError(n.t, n.engine.InstallTail(n.t.Context(), log, tail, engine.AcknowledgedEnd{}))
	require.True(n.t, n.engine.LacksHistory(log))
}

// damageSegment overwrites a byte in the middle of the segment file at index of n's only log.
func (n *testNode) damageSegment(log ids.LogID, index int) {
	// The scrub writes the buffered frames.
	_, err := n.engine.Scrub(n.t.Context(), log, iosched.Snapshot)
	if err != nil {
		require.ErrorIs(n.t, err, store.ErrCorrupt)
	}
	names, err := n.files.List("/store")
	require.NoError(n.t, err)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".seg") })
	slices.Sort(names)
	path := "/store/" + names[index]
	info, err := n.files.Stat(path)
	require.NoError(n.t, err)
	require.NoError(n.t, n.files.FlipBit(path, info.Size/2))
}

// requireHistory waits until n has every record of h, and checks them on its disk.
func (n *testNode) requireHistory(h *history) {
	n.t.Helper()
	n.waitUntil("the history is complete", func() bool { return !n.engine.LacksHistory(h.log) })
	_, err := n.engine.ComputeHash(n.t.Context(), h.log, uint64(len(h.records)))
	require.NoError(n.t, err)
	actual, err := n.engine.Read(h.log, 0, uint64(len(h.records)), len(h.records), 1<<30)
	require.NoError(n.t, err)
	require.Equal(n.t, h.records, actual)
}

func (n *testNode) waitUntil(description string, condition func() bool) {
	n.t.Helper()
	ctx, cancel := context.WithTimeout(n.t.Context(), testWaitTimeout)
	defer cancel()
	for !condition() {
		require.NoError(n.t, ctx.Err(), "timeout waiting until %s", description)
		time.Sleep(10 * time.Millisecond)
	}
}

// splitHistory leaves no node with the whole of h, but the first two together. The last has only a tail.
func (c *testCluster) splitHistory(h *history) (early, late, receiver *testNode) {
	early, late, receiver = c.nodes[0], c.nodes[1], c.nodes[2]
	early.applyEntries(h, len(h.entries)/2+entriesPerSeal/2)
	late.installTail(h.log, early)
	late.applyEntries(h, len(h.entries)-entriesPerSeal-3)
	receiver.installTail(h.log, late)
	receiver.applyEntries(h, len(h.entries))
	return early, late, receiver
}
