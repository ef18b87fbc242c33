package engine

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/internal/storage/wal"
)

// newHistoryWithTails begins with frames of version 1 in the legacy run.
func newHistoryWithTails(t *testing.T, seed uint64, entryCount int) *history {
	h := newHistory(t, seed, entryCount/2)
	h.needsUpgrade = isLegacyRun
	h.addAppends(t, entryCount/2, 100)
	return h
}

// installTail imports the acknowledged records from source, and skips the others.
func (n *testNode) installTail(source *testNode) error {
	acknowledged, err := n.FindAcknowledgedEnd(testLog)
	require.NoError(n.t, err)
	for {
		from, err := n.ImportPosition(testLog)
		require.NoError(n.t, err)
		if from == source.getEnd() {
			return n.install(source) // The bytes beyond a hole may reach further than the stream.
		} else if from.Byte >= acknowledged.Byte {
			tail, err := source.CreateTail(testLog, from)
			require.NoError(n.t, err)
			return n.InstallTail(context.Background(), testLog, tail, acknowledged)
		}
		n.pull(source, 1)
	}
}

// openPiece opens the piece of missing that ends at end.
func (n *testNode) openPiece(source *testNode, missing store.Extent, end store.Position, sizeBytes uint64) *Piece {
	start, err := source.FindPieceStart(testLog, end, missing.Start.Byte, sizeBytes)
	require.NoError(n.t, err)
	if start.Byte < missing.Start.Byte {
		start = missing.Start
	}
	piece, err := n.OpenPiece(testLog, store.Extent{Start: start, End: end})
	require.NoError(n.t, err)
	return piece
}

// receiveChunks imports at most chunkCount chunks into piece.
func (n *testNode) receiveChunks(source *testNode, piece *Piece, chunkCount int) error {
	for ; chunkCount > 0 && piece.Position() != piece.Extent().End; chunkCount-- {
		chunk, err := source.Export(testLog, piece.Position(), make([]byte, 0, 2000))
		require.NoError(n.t, err)
		if err := piece.Import(context.Background(), chunk); err != nil {
			return err
		}
	}
	return nil
}

func (n *testNode) fillPiece(source *testNode, missing store.Extent, sizeBytes uint64) {
	piece := n.openPiece(source, missing, missing.End, sizeBytes)
	defer piece.Close()
	require.NoError(n.t, n.receiveChunks(source, piece, math.MaxInt))
	require.NoError(n.t, piece.Commit(context.Background()))
}

func (n *testNode) fillHistory(source *testNode) {
	for n.LacksHistory(testLog) {
		n.fillPiece(source, n.ListMissingRanges(testLog)[0], 20_000)
	}
}

// requireHonestAnswers checks that n answers like source, which has applied the same entries, or with ErrNotLocal for a
// question about a missing range.
func (n *testNode) requireHonestAnswers(source *testNode, h *history, random *rand.Rand) {
	n.t.Helper()
	missing := n.ListMissingRanges(testLog)
	firstOffset, nextOffset := h.sequencer.FirstOffset(), h.sequencer.NextOffset()
	isMissing := func(offset uint64) bool {
		return slices.ContainsFunc(missing, func(e store.Extent) bool { return e.Start.Offset <= offset && offset < e.End.Offset })
	}
	for offset := firstOffset; offset < nextOffset; {
		records, err := n.Read(testLog, offset, math.MaxUint64, math.MaxInt, math.MaxInt)
		if isMissing(offset) {
			require.ErrorIs(n.t, err, ErrNotLocal)
			offset++
			continue
		}
		require.NoError(n.t, err)
		require.Equal(n.t, h.records[offset:offset+uint64(len(records))], records)
		offset += uint64(len(records))
	}
	requireEqual := func(expected, actual any, err error, mayBeMissing bool) {
		n.t.Helper()
		if err != nil && mayBeMissing {
			require.ErrorIs(n.t, err, ErrNotLocal)
			return
		}
		require.NoError(n.t, err)
		require.Equal(n.t, expected, actual)
	}
	for range 5 {
		target := h.records[firstOffset+random.Uint64N(nextOffset-firstOffset)]
		offset, _, err := n.FindOffsetByTime(testLog, target.Timestamp)
		requireEqual(target.Offset, offset, err, isMissing(target.Offset))

		maxRecords := 1 << random.IntN(12)
		lookUp := func(node *testNode) ([]record.Stored, error) {
			return node.LookupKey(testLog, target.Key, target.Offset+1, maxRecords, math.MaxInt)
		}
		expected, _ := lookUp(source)
		records, err := lookUp(n)
		requireEqual(expected, records, err, len(missing) > 0)

		match, err := n.FindEventTime(testLog, 0, target.Offset)
		requireEqual(&target, match, err, isMissing(target.Offset))

		isPast := func(b store.Boundary) bool { return b.Offset > target.Offset }
		expectedLast, _, _ := source.FindBoundary(n.t.Context(), testLog, isPast)
		last, _, err := n.FindBoundary(n.t.Context(), testLog, isPast)
		if expectedLast.Offset > firstOffset {
			requireEqual(expectedLast, last, err, isMissing(target.Offset) || isMissing(target.Offset-1) || isMissing(target.Offset+1))
		}
	}
}

// requireKeys compares the keys of a restart or an install with those of source, which has applied the same entries.
func (n *testNode) requireKeys(source *testNode) {
	n.t.Helper()
	loadKeys := func(node *testNode) []sequencer.Key {
		log, err := node.getLog(testLog)
		require.NoError(n.t, err)
		log.stateMutex.Lock()
		defer log.stateMutex.Unlock()
		keys, err := log.state.LoadKeys(log.primary)
		require.NoError(n.t, err)
		return keys
	}
	require.Equal(n.t, loadKeys(source), loadKeys(n))
}

func TestTailKeepsAcknowledgedRecordsAndIsFilledFromItsEnd(t *testing.T) {
	h := newHistoryWithTails(t, 1, 1200)
	source := startReplica(t, vfs.NewMemFS(), h, h.getLastIndex())
	fs := vfs.NewMemFS()
	n := startReplica(t, fs, h, 100)
	batch := wal.NewBatch()
	for _, entry := range h.entries[:200] {
		batch.AddEntries(testLog, testReplica, []raft.Entry{entry.Entry})
	}
	require.NoError(t, n.wal.Write(batch))

	n.refusesSnapshots = true
	require.ErrorIs(t, n.installTail(source), ErrStaleSnapshot)
	require.False(t, n.LacksHistory(testLog))
	n.refusesSnapshots = false
	require.NoError(t, n.installTail(source))
	require.True(t, n.installed.LacksHistory)
	require.Equal(t, raft.Position{Term: 1, Index: 200}, n.installed.Tail.CopiedEntry)
	missing := n.ListMissingRanges(testLog)
	require.Len(t, missing, 1)
	require.GreaterOrEqual(t, missing[0].Start.Offset, startReplica(t, vfs.NewMemFS(), h, 200).getEnd().Offset)
	require.Equal(t, source.getEnd(), missing[0].End)
	n.requireKeys(source)
	n.requireHonestAnswers(source, h, h.random)
	_, err := n.Export(testLog, missing[0].Start, make([]byte, 2000))
	require.ErrorIs(t, err, ErrNotLocal)

	newer := n.openPiece(source, missing[0], missing[0].End, 20_000)
	older := n.openPiece(source, missing[0], newer.Extent().Start, 20_000)
	require.NoError(t, n.receiveChunks(source, older, math.MaxInt))
	require.ErrorIs(t, older.Commit(t.Context()), store.ErrUnconnected)
	require.NoError(t, n.receiveChunks(source, newer, math.MaxInt))
	require.NoError(t, newer.Commit(t.Context()))
	require.NoError(t, older.Commit(t.Context()))
	newer.Close()
	older.Close()

	missing = n.ListMissingRanges(testLog)
	interrupted := n.openPiece(source, missing[0], missing[0].End, 20_000)
	require.NoError(t, n.receiveChunks(source, interrupted, 3))
	position := interrupted.Position()
	interrupted.Close()
	n.close()
	n = startNode(t, fs)
	n.open(testLog)
	require.Equal(t, missing, n.ListMissingRanges(testLog))
	resumed := n.openPiece(source, missing[0], missing[0].End, 20_000)
	require.Equal(t, position, resumed.Position())
	resumed.Close()

	require.Zero(t, n.completionCount.Load())
	n.fillHistory(source)
	require.EqualValues(t, 1, n.completionCount.Load())
	require.Equal(t, source.requireHistory(testLog, h), n.requireHistory(testLog, h))
	n.requireKeys(source)
	n.requireEqualSegments(source, h)
}

// requireEqualSegments begins another segment, and checks that n then gets the same files of version 2 as source, apart from
// that in which the log begins.
func (n *testNode) requireEqualSegments(source *testNode, h *history) {
	n.t.Helper()
	h.addAppends(n.t, 100, 100)
	listSegments := func(node *testNode) (segments []string) {
		for _, name := range listFiles(n.t, node.options.FS) {
			var log, generation, startByte, offset, timestamp, hash, salt uint64
			_, err := fmt.Sscanf(name, "%x-%x-%x-%x-%x-%x-%x.seg", &log, &generation, &startByte, &offset, &timestamp, &hash, &salt)
			if err == nil && salt&3 != 1 && offset > h.sequencer.FirstOffset()+100 {
				segments = append(segments, fmt.Sprint(startByte, salt))
			}
		}
		slices.Sort(segments)
		return segments
	}
	for _, node := range []*testNode{source, n} {
		node.applyUpTo(testLog, h, h.getLastIndex())
		node.waitForTrim()
	}
	expected := listSegments(source)
	require.EventuallyWithT(n.t, func(t *assert.CollectT) { assert.Equal(t, expected, listSegments(n)) }, waitTimeout, time.Millisecond)
	require.Equal(n.t, source.requireHistory(testLog, h), n.requireHistory(testLog, h))
}

func TestFramesOfAnotherHistoryNeverFillAMissingRange(t *testing.T) {
	h, other := newHistoryWithTails(t, 1, 400), newHistoryWithTails(t, 1, 400)
	other.random = rand.New(rand.NewPCG(2, 0))
	n := startReplica(t, vfs.NewMemFS(), h, h.getLastIndex())
	h.addAppends(t, 100, 100)
	other.addAppends(t, 200, 100)
	source, diverged := startReplica(t, vfs.NewMemFS(), h, h.getLastIndex()), startReplica(t, vfs.NewMemFS(), other, other.getLastIndex())
	require.NoError(t, n.installTail(source))
	missing := n.ListMissingRanges(testLog)[0]

	_, err := diverged.FindPieceStart(testLog, missing.End, 0, 1)
	require.ErrorIs(t, err, store.ErrDiverged)
	piece, err := n.OpenPiece(testLog, missing)
	require.NoError(t, err)
	require.ErrorIs(t, n.receiveChunks(diverged, piece, math.MaxInt), store.ErrDiverged)
	require.Equal(t, missing.Start, piece.Position())
	require.Error(t, piece.Commit(t.Context()))
	require.NoError(t, n.receiveChunks(source, piece, math.MaxInt))
	require.NoError(t, piece.Commit(t.Context()))
	piece.Close()
	n.requireHistory(testLog, h)
}

func TestTrimOrDeletionRemovesAMissingRangeAndItsPieces(t *testing.T) {
	h := newHistoryWithTails(t, 1, 400)
	source := startReplica(t, vfs.NewMemFS(), h, h.getLastIndex())
	startWithPiece := func() (*testNode, *Piece) {
		n := startReplica(t, vfs.NewMemFS(), h, 0)
		require.NoError(t, n.installTail(source))
		missing := n.ListMissingRanges(testLog)[0]
		piece := n.openPiece(source, missing, missing.End, 20_000)
		require.NoError(t, n.receiveChunks(source, piece, 3))
		return n, piece
	}
	deleted, piece := startWithPiece()
	deleted.delete(testLog)
	piece.Close()
	require.Empty(t, listFiles(t, deleted.options.FS))

	trimmed, piece := startWithPiece()
	piece.Close()
	h.addAppends(t, 200, 100)
	h.addTrim(t)
	trimmed.applyUpTo(testLog, h, h.getLastIndex())
	require.EqualValues(t, 1, trimmed.completionCount.Load())
	trimmed.waitForTrim()
	trimmed.requireHistory(testLog, h)
	require.Empty(t, trimmed.directory.ListPieceLogs())
}

// tailRun is a replica that takes tails and fills them under power losses.
type tailRun struct {
	t         *testing.T
	random    *rand.Rand
	h         *history
	source, n *testNode
	fs        *vfs.MemFS
}

func (r *tailRun) extendHistory(entryCount int) {
	r.h.addAppends(r.t, entryCount, 100)
	if retainedCount := r.h.sequencer.NextOffset() - r.h.sequencer.FirstOffset(); r.random.IntN(5) == 0 && retainedCount > 100 {
		r.h.addEntry(r.t, raft.EntryControl, sequencer.EncodeTrim(r.h.sequencer.FirstOffset()+r.random.Uint64N(retainedCount-50)))
	}
	r.source.applyUpTo(testLog, r.h, r.h.getLastIndex())
}

func (r *tailRun) follow() {
	r.extendHistory(r.random.IntN(150))
	r.n.applyUpTo(testLog, r.h, r.h.getLastIndex())
	r.n.waitForTrim()
}

func (r *tailRun) takeTail() {
	r.extendHistory(1 + r.random.IntN(400))
	r.n.pull(r.source, r.random.IntN(3))
	r.n.refusesSnapshots = r.random.IntN(5) == 0
	if err := r.n.installTail(r.source); !r.n.refusesSnapshots {
		require.NoError(r.t, err)
	}
}

func (r *tailRun) fill() {
	missing := r.n.ListMissingRanges(testLog)
	if len(missing) == 0 {
		return
	}
	selected := missing[r.random.IntN(len(missing))]
	if r.random.IntN(3) > 0 {
		r.n.fillPiece(r.source, selected, r.random.Uint64N(30_000))
		return
	}
	piece := r.n.openPiece(r.source, selected, selected.End, r.random.Uint64N(30_000))
	defer piece.Close()
	require.NoError(r.t, r.n.receiveChunks(r.source, piece, r.random.IntN(10)))
}

func (r *tailRun) convert() {
	require.NoError(r.t, r.n.ConvertSegments(r.t.Context(), testLog, func(uint64) {}))
}

// join waits for the joins that are possible.
func (r *tailRun) join() {
	r.n.waitForTrim()
	log, err := r.n.getLog(testLog)
	require.NoError(r.t, err)
	require.Eventually(r.t, func() bool {
		r.n.Engine.mutex.Lock()
		defer r.n.Engine.mutex.Unlock()
		return !log.isInMaintenanceQueue
	}, waitTimeout, 100*time.Microsecond)
}

// listStoredOffsets returns the offsets that the replica can read.
func (r *tailRun) listStoredOffsets() (offsets []uint64) {
	status, err := r.n.Status(testLog)
	require.NoError(r.t, err)
	missing := r.n.ListMissingRanges(testLog)
	for offset := max(status.FirstOffset, r.h.sequencer.FirstOffset()); offset < status.NextOffset; offset++ {
		if !slices.ContainsFunc(missing, func(e store.Extent) bool { return e.Start.Offset <= offset && offset < e.End.Offset }) {
			offsets = append(offsets, offset)
		}
	}
	return offsets
}

// crashDuring cuts the power before a random write of operation, or after it. The replica then has all that it had before.
func (r *tailRun) crashDuring(operation func()) {
	r.n.waitForTrim()
	stored := r.listStoredOffsets()
	var mutex sync.Mutex
	var crashed *vfs.MemFS
	seenCount, random := 0, rand.New(rand.NewPCG(r.random.Uint64(), 0))
	r.fs.SetHook(func(operation vfs.Operation, _ string) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operation != vfs.OpRead {
			seenCount++
			if random.IntN(seenCount) == 0 {
				crashed = r.fs.CrashClone(random)
			}
		}
		return nil
	})
	operation()
	r.join()
	r.fs.SetHook(nil)
	mutex.Lock()
	if crashed == nil || r.random.IntN(5) == 0 {
		stored = nil
		crashed = r.fs.CrashClone(random)
	}
	mutex.Unlock()
	r.n.close()
	r.fs, r.n = crashed, startNode(r.t, crashed)
	r.n.open(testLog)
	firstOffset := r.h.sequencer.FirstOffset()
	stored = slices.DeleteFunc(stored, func(offset uint64) bool { return offset < firstOffset })
	after := r.listStoredOffsets()
	require.False(r.t, slices.ContainsFunc(stored, func(offset uint64) bool {
		_, found := slices.BinarySearch(after, offset)
		return !found
	}))
}

func TestPowerLossBeforeEachWriteOfATailItsPiecesAndAJoin(t *testing.T) {
	t.Parallel()
	const appliedIndex = 100
	h := newHistoryWithTails(t, 1, 300)
	r := &tailRun{t: t, random: rand.New(rand.NewPCG(1, 4)), h: h, fs: vfs.NewMemFS()}
	r.source, r.n = startReplica(t, vfs.NewMemFS(), h, h.getLastIndex()), startReplica(t, r.fs, h, appliedIndex)
	r.n.waitForTrim()
	// Each crash has the number of offsets that were durable before it.
	type crash struct {
		fs          *vfs.MemFS
		storedCount int
	}
	var mutex sync.Mutex
	var crashes []crash
	storedCount := len(r.listStoredOffsets())
	r.fs.SetHook(func(operation vfs.Operation, _ string) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operation != vfs.OpRead {
			crashes = append(crashes, crash{r.fs.CrashClone(r.random), storedCount})
		}
		return nil
	})
	require.NoError(t, r.n.installTail(r.source))
	h.addAppends(t, 300, 100)
	r.n.applyUpTo(testLog, h, h.getLastIndex())
	for r.n.LacksHistory(testLog) {
		r.n.waitForTrim()
		count := len(r.listStoredOffsets())
		mutex.Lock()
		storedCount = count
		mutex.Unlock()
		r.n.fillPiece(r.source, r.n.ListMissingRanges(testLog)[0], 20_000)
	}
	r.join()
	r.fs.SetHook(nil)
	r.source.applyUpTo(testLog, h, h.getLastIndex())
	expectedHash := r.source.requireHistory(testLog, h)

	for index, current := range crashes {
		t.Run(fmt.Sprint("write=", index), func(t *testing.T) {
			t.Parallel()
			restarted := &tailRun{t: t, h: h, n: startNode(t, current.fs)}
			n := restarted.n
			n.open(testLog)
			require.GreaterOrEqual(t, len(restarted.listStoredOffsets()), current.storedCount)
			n.applyUpTo(testLog, h, h.getLastIndex())
			n.requireKeys(r.source)
			n.fillHistory(r.source)
			restarted.join()
			require.Equal(t, expectedHash, n.requireHistory(testLog, h))
		})
	}
}

var tailSeedCount = flag.Uint64("tail-seeds", 6, "number of random runs of a replica with missing ranges")

func TestMissingRangesMatchTheSourceUnderRandomOperationsAndPowerLosses(t *testing.T) {
	for seed := range *tailSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			r := &tailRun{t: t, random: rand.New(rand.NewPCG(seed, 3)), h: newHistoryWithTails(t, seed, 400), fs: vfs.NewMemFS()}
			r.source = startReplica(t, vfs.NewMemFS(), r.h, r.h.getLastIndex())
			r.n = startReplica(t, r.fs, r.h, r.random.Uint64N(2)*r.random.Uint64N(300))
			r.takeTail()
			operations := []func(){r.follow, r.takeTail, r.fill, r.fill, r.fill, r.convert}
			for range 30 {
				r.n.applyUpTo(testLog, r.h, r.h.getLastIndex())
				if operation := operations[r.random.IntN(len(operations))]; r.random.IntN(2) == 0 {
					r.crashDuring(operation)
				} else {
					operation()
				}
				r.n.applyUpTo(testLog, r.h, r.h.getLastIndex())
				r.n.waitForTrim()
				r.n.requireHonestAnswers(r.source, r.h, r.random)
				r.n.requireKeys(r.source)
			}
			r.n.fillHistory(r.source)
			r.n.requireEqualSegments(r.source, r.h)
			require.Empty(t, r.n.directory.ListPieceLogs())
		})
	}
}
