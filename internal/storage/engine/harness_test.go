package engine

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/internal/storage/wal"
)

const (
	testLog       ids.LogID = 2
	storePath               = "/store"
	testKeyWindow           = 30 * time.Second
	// sealedRecordBytes gives the segments of both frame versions about the same number of records.
	sealedRecordBytes = 5400
	waitTimeout       = 30 * time.Second
)

var (
	testReplica       = ids.NewReplicaID(1, 1)
	testConfiguration = raft.Configuration{Voters: []ids.ReplicaID{testReplica}}
)

// history is a committed log, as a leader would produce it. Log time advances by a second per entry.
type history struct {
	sequencer *sequencer.State
	random    *rand.Rand
	entries   []checkpoint.CommittedEntry
	records   []record.Stored
	// liveKeyCounts[i] is the number of live idempotency keys after entry i+1.
	liveKeyCounts []int
	// needsUpgrade makes the next entry of addAppends the upgrade entry.
	needsUpgrade bool
	// sealedBytes is the size of the records before the last seal.
	sealedBytes uint64
	// hasLongSegments keeps addAppends from sealing.
	hasLongSegments bool
}

// isLegacyRun means that newHistory returns logs of cluster version 3.
var isLegacyRun bool

// TestMain runs all tests with the frames of version 2, and again with those of version 1.
func TestMain(m *testing.M) {
	exitCode := m.Run()
	if exitCode == 0 && flag.Lookup("test.bench").Value.String() == "" {
		fmt.Println("running with frames of version 1")
		isLegacyRun = true
		exitCode = m.Run()
	}
	os.Exit(exitCode)
}

// newHistory returns a history of entryCount entries, nearly all of them appends.
func newHistory(t testing.TB, seed uint64, entryCount int) *history {
	return newHistoryInFormat(t, seed, entryCount, !isLegacyRun)
}

func newHistoryInFormat(t testing.TB, seed uint64, entryCount int, isUpgraded bool) *history {
	state, err := sequencer.RestoreState(nil, nil)
	require.NoError(t, err)
	h := &history{sequencer: state, random: rand.New(rand.NewPCG(seed, 0)), needsUpgrade: isUpgraded}
	h.addAppends(t, entryCount, 100)
	return h
}

func (h *history) addEntry(t testing.TB, kind raft.EntryKind, data []byte) sequencer.Result {
	index := h.getLastIndex() + 1
	var payload sequencer.Payload
	require.NoError(t, payload.Decode(data))
	payload.Stamp(data, int64(index)*10, time.Duration(index)*time.Second, testKeyWindow)
	result := h.sequencer.Sequence(index, 1, data)
	entry := raft.Entry{Index: index, Term: 1, Kind: kind, Size: uint32(len(data)), Data: data}
	h.entries = append(h.entries, checkpoint.CommittedEntry{Entry: entry, Result: result})
	h.liveKeyCounts = append(h.liveKeyCounts, h.sequencer.KeyCount())
	return result
}

func (h *history) addUpgrade(t testing.TB) {
	h.addEntry(t, raft.EntryControl, sequencer.EncodeBeginHistory(h.random.Uint64(), 0, sequencer.Settings{KeyWindow: testKeyWindow}))
	h.needsUpgrade, h.sealedBytes = false, h.sequencer.TotalBytes()
}

func (h *history) addSeal(t testing.TB) {
	h.addEntry(t, raft.EntryControl, sequencer.EncodeSeal())
	h.sealedBytes = h.sequencer.TotalBytes()
}

// addAppends adds appends of which half have an idempotency key, and some of those a conflicting one. The upgrade entry and
// the seals replace appends.
func (h *history) addAppends(t testing.TB, count, valueBytes int) {
	for range count {
		if h.needsUpgrade {
			h.addUpgrade(t)
			continue
		} else if !h.hasLongSegments && h.sequencer.IsSegmentOpen() && h.sequencer.TotalBytes()-h.sealedBytes >= sealedRecordBytes {
			h.addSeal(t)
			continue
		}
		r := record.Record{
			Key:   fmt.Appendf(nil, "key-%d", h.random.IntN(5)),
			Value: fmt.Appendf(nil, "%0*d", valueBytes, h.random.Uint64()),
		}
		header := sequencer.Header{RecordCount: 1}
		if h.random.IntN(2) == 0 {
			header.Key = sequencer.HashKey(fmt.Sprint(h.random.IntN(100)))
		}
		result := h.addEntry(t, raft.EntryClient, record.Append(sequencer.AppendHeader(nil, &header), r))
		if result.Outcome == sequencer.OutcomeStored {
			h.records = append(h.records, record.Stored{Record: r, Offset: result.Offset, Timestamp: result.Timestamp})
		}
	}
}

// addTrim trims as much as the live keys allow.
func (h *history) addTrim(t testing.TB) {
	before := h.sequencer.FirstOffset()
	h.addEntry(t, raft.EntryControl, sequencer.EncodeTrim(h.sequencer.NextOffset()))
	require.Greater(t, h.sequencer.FirstOffset(), before)
}

func (h *history) getLastIndex() uint64 { return uint64(len(h.entries)) }

// getTask returns the entries in (low, high].
func (h *history) getTask(low, high uint64) checkpoint.ApplyTask {
	return checkpoint.ApplyTask{Entries: slices.Clone(h.entries[low:high]), Configuration: testConfiguration}
}

// testNode is an engine with a real WAL, and the listener of all its logs.
type testNode struct {
	*Engine
	t         testing.TB
	wal       *wal.WAL
	recovered *wal.Recovered
	failures  chan error

	mutex                 sync.Mutex
	applied, checkpointed map[ids.LogID]uint64
	installedKeys         sequencer.KeySuffix
	installed             checkpoint.Checkpoint
	refusesSnapshots      bool
	completionCount       atomic.Int64
}

func startNode(t testing.TB, fs vfs.FS) *testNode {
	return startNodeWithOptions(t, "/wal", Options{
		FS: fs, Directory: storePath, SegmentBytes: 8192, BlockBytes: 256, MaxOpenFiles: 4, BufferBytes: 16 << 10,
	})
}

func startNodeWithOptions(t testing.TB, walPath string, options Options) *testNode {
	n := &testNode{
		t: t, failures: make(chan error, 1), applied: map[ids.LogID]uint64{}, checkpointed: map[ids.LogID]uint64{},
	}
	walOptions := wal.Options{FS: options.FS, Directory: walPath}
	if options.FS != vfs.OS {
		walOptions.MinSegmentBytes = 256 << 10
		walOptions.MaxSegmentBytes = 256 << 10
	}
	var err error
	n.wal, n.recovered, err = wal.Open(walOptions)
	require.NoError(t, err)
	options.WAL, options.Logger, options.OnFailure = n.wal, slog.New(slog.DiscardHandler), func(err error) { n.failures <- err }
	n.Engine, err = New(options)
	require.NoError(t, err)
	t.Cleanup(n.close)
	return n
}

func (n *testNode) close() {
	require.NoError(n.t, errors.Join(n.Close(), n.wal.Close()))
	require.Empty(n.t, n.failures)
}

func (n *testNode) OnApplied(log ids.LogID, index uint64) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.applied[log] = max(n.applied[log], index)
}

func (n *testNode) OnCheckpoint(log ids.LogID, index uint64) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if index > n.applied[log] {
		n.t.Errorf("log %d: checkpoint index=%d is beyond appliedIndex=%d", log, index, n.applied[log])
	}
	n.checkpointed[log] = index
}

func (n *testNode) OnSnapshotReady(log ids.LogID, saved checkpoint.Checkpoint, keys sequencer.KeySuffix) {
	if n.refusesSnapshots {
		n.FinishInstall(log, false)
		return
	}
	n.OnApplied(log, saved.Index)
	n.installed, n.installedKeys = saved, keys
	batch := wal.NewBatch()
	batch.AddSnapshot(log, testReplica, saved.Index, checkpoint.Append(nil, &saved), false)
	n.wal.Submit(batch, func(err error) { n.FinishInstall(log, err == nil) })
}

func (n *testNode) OnHistoryComplete(ids.LogID) { n.completionCount.Add(1) }

func (n *testNode) getIndex(indexes map[ids.LogID]uint64, log ids.LogID) uint64 {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return indexes[log]
}

func (n *testNode) waitForIndex(indexes map[ids.LogID]uint64, log ids.LogID, index uint64) {
	n.t.Helper()
	for deadline := time.Now().Add(waitTimeout); n.getIndex(indexes, log) < index; time.Sleep(100 * time.Microsecond) {
		require.True(n.t, time.Now().Before(deadline), "log %d did not reach index %d", log, index)
	}
}

// tryOpen opens log at the checkpoint in the WAL.
func (n *testNode) tryOpen(log ids.LogID) (saved checkpoint.Checkpoint, keys []sequencer.Key, err error) {
	if state := n.recovered.Logs[log]; state != nil && state.Checkpoint != nil {
		saved, err = checkpoint.Decode(state.Checkpoint)
		require.NoError(n.t, err)
	}
	n.OnApplied(log, saved.Index)
	done := make(chan error)
	n.Open(log, testReplica, saved, n, func(loaded []sequencer.Key, err error) {
		keys = loaded
		done <- err
	})
	err = <-done
	return saved, keys, err
}

func (n *testNode) open(log ids.LogID) (checkpoint.Checkpoint, []sequencer.Key) {
	n.t.Helper()
	saved, keys, err := n.tryOpen(log)
	require.NoError(n.t, err)
	return saved, keys
}

func (n *testNode) applyUpTo(log ids.LogID, h *history, index uint64) {
	n.t.Helper()
	for low := n.getIndex(n.applied, log); low < index; low = n.getIndex(n.applied, log) {
		high := min(low+16, index)
		n.Submit(log, h.getTask(low, high))
		n.waitForIndex(n.applied, log, high)
	}
}

func (n *testNode) checkpoint(log ids.LogID) {
	n.t.Helper()
	n.RequestCheckpoint(log)
	n.waitForIndex(n.checkpointed, log, n.getIndex(n.applied, log))
}

// waitForTrim checkpoints testLog and waits until its obsolete files are removed.
func (n *testNode) waitForTrim() {
	n.checkpoint(testLog)
	log, err := n.getLog(testLog)
	require.NoError(n.t, err)
	n.Engine.mutex.Lock()
	defer n.Engine.mutex.Unlock()
	require.NoError(n.t, n.waitUntil(context.Background(), log, func() bool { return !log.needsCheckpoint && !log.isCheckpointing }))
}

func (n *testNode) delete(log ids.LogID) {
	done := make(chan error)
	n.Delete(log, testReplica, func(err error) { done <- err })
	require.NoError(n.t, <-done)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	delete(n.applied, log)
	delete(n.checkpointed, log)
}

// startReplica returns a node that has applied h up to index.
func startReplica(t testing.TB, fs vfs.FS, h *history, index uint64) *testNode {
	n := startNode(t, fs)
	n.open(testLog)
	n.applyUpTo(testLog, h, index)
	return n
}

// requireHistory checks that log holds exactly the retained records of h, and returns its hash.
func (n *testNode) requireHistory(log ids.LogID, h *history) uint64 {
	n.t.Helper()
	n.requireRetainedRecords(log, h)
	hash, err := n.ComputeHash(context.Background(), log, h.sequencer.NextOffset())
	require.NoError(n.t, err)
	return hash
}

// requireRetainedRecords checks a read and a key lookup of log against h.
func (n *testNode) requireRetainedRecords(log ids.LogID, h *history) {
	n.t.Helper()
	first := h.sequencer.FirstOffset()
	next := h.sequencer.NextOffset()
	records, err := n.Read(log, first, math.MaxUint64, math.MaxInt, math.MaxInt)
	require.NoError(n.t, err)
	require.Equal(n.t, h.records[first:], records)

	expected := slices.DeleteFunc(records, func(r record.Stored) bool { return string(r.Key) != "key-1" })
	slices.Reverse(expected)
	records, err = n.LookupKey(log, []byte("key-1"), next, math.MaxInt, math.MaxInt)
	require.NoError(n.t, err)
	require.Equal(n.t, expected, records)
}

// pull imports at most chunkCount chunks from source and returns the number of bytes.
func (n *testNode) pull(source *testNode, chunkCount int) (byteCount int) {
	n.t.Helper()
	from, err := n.ImportPosition(testLog)
	require.NoError(n.t, err)
	for range chunkCount {
		chunk, err := source.Export(testLog, from, make([]byte, 0, 2000))
		require.NoError(n.t, err)
		from, err = n.Import(context.Background(), testLog, chunk)
		require.NoError(n.t, err)
		byteCount += len(chunk.Frames)
		if from.Byte >= chunk.SourceEnd {
			break
		}
	}
	return byteCount
}

func (n *testNode) install(source *testNode) error {
	saved, _, err := source.Snapshot(testLog)
	require.NoError(n.t, err)
	return n.Install(context.Background(), testLog, saved)
}

func (n *testNode) getEnd() store.Position {
	_, end, err := n.Snapshot(testLog)
	require.NoError(n.t, err)
	return end
}

// listFiles leaves out the spare files.
func listFiles(t testing.TB, fs vfs.FS) []string {
	names, err := fs.List(storePath)
	require.NoError(t, err)
	return slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, ".spare") })
}
