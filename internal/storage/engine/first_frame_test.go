package engine

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/storage/archive"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/repair"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// singleSegmentReplica has a checkpoint of all of its history, which fits one segment.
type singleSegmentReplica struct {
	*testNode
	fs      *vfs.MemFS
	history *history
}

func startSingleSegmentReplica(t *testing.T, h *history) *singleSegmentReplica {
	r := &singleSegmentReplica{fs: vfs.NewMemFS(), history: h}
	r.startEngine(t)
	r.applyUpTo(testLog, h, h.getLastIndex())
	r.checkpoint(testLog)
	return r
}

// startEngine also restarts a running engine. It returns the encoded store state of the checkpoint.
func (r *singleSegmentReplica) startEngine(t *testing.T) []byte {
	if r.testNode != nil {
		r.close()
	}
	r.testNode = startNodeWithOptions(t, "/wal", Options{FS: r.fs, Directory: storePath})
	saved, _ := r.open(testLog)
	return saved.Store
}

func (r *singleSegmentReplica) openSegment(t *testing.T) vfs.File {
	names := listFiles(t, r.fs)
	index := slices.IndexFunc(names, func(name string) bool { return filepath.Ext(name) == ".seg" })
	file, err := r.fs.Open(filepath.Join(storePath, names[index]), vfs.ReadWrite)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	return file
}

// writeForeignBlock overwrites the first block of the segment with that of another log.
func (r *singleSegmentReplica) writeForeignBlock(t *testing.T) {
	other := startSingleSegmentReplica(t, newHistoryInFormat(t, 2, 100, false))
	block := make([]byte, vfs.BlockBytes)
	_, err := other.openSegment(t).ReadAt(block, 0)
	require.NoError(t, err)
	_, err = r.openSegment(t).WriteAt(block, 0)
	require.NoError(t, err)
}

// requireNoForeignRecord reads each offset. The first record must be refused, and the last one served.
func (r *singleSegmentReplica) requireNoForeignRecord(t require.TestingT) {
	for offset, expected := range r.history.records {
		records, err := r.Read(testLog, uint64(offset), math.MaxUint64, 1, math.MaxInt)
		if offset == 0 || (err != nil && offset < len(r.history.records)-1) {
			require.ErrorIs(t, err, store.ErrCorrupt, "read of offset=%d", offset)
			continue
		}
		require.NoError(t, err)
		require.Equal(t, expected, records[0])
	}
	_, err := r.Export(testLog, store.Position{}, make([]byte, repair.ReadBytes))
	require.ErrorIs(t, err, store.ErrCorrupt)
}

func (r *singleSegmentReplica) requireRepair(t *testing.T) {
	peer := startSingleSegmentReplica(t, r.history)
	_, err := r.Scrub(t.Context(), testLog, iosched.Maintenance, peer.exportChunk)
	require.NoError(t, err)
	r.requireHistory(testLog, r.history)
}

func (n *testNode) exportChunk(from store.Position) (store.Chunk, error) {
	return n.Export(testLog, from, make([]byte, 1500))
}

// newHistoryWithExpiredKeys returns a history whose replica opens without a read of its frames.
func newHistoryWithExpiredKeys(t *testing.T, appendCount int) *history {
	h := newHistoryInFormat(t, 1, appendCount, false)
	for h.sequencer.KeyCount() > 0 {
		h.addEntry(t, raft.EntryControl, sequencer.EncodeTrim(0))
	}
	return h
}

func TestForeignFirstBlockIsRefusedAndRepaired(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprintf("isRestarted=%t", isRestarted), func(t *testing.T) {
			r := startSingleSegmentReplica(t, newHistoryWithExpiredKeys(t, 200))
			r.writeForeignBlock(t)
			if isRestarted {
				r.startEngine(t)
			}
			r.requireNoForeignRecord(t)
			r.requireRepair(t)
		})
	}
}

func TestCheckpointRestoresAForeignOnlyBlock(t *testing.T) {
	r := startSingleSegmentReplica(t, newHistoryInFormat(t, 1, 10, false))
	r.writeForeignBlock(t)
	r.startEngine(t)
	r.requireHistory(testLog, r.history)
}

// startUpgradedReplica returns a replica whose checkpoint has the format of v0.2.0.
func startUpgradedReplica(t *testing.T) *singleSegmentReplica {
	return startReplicaWithoutAStoredHash(t, newHistoryWithExpiredKeys(t, 200))
}

func startReplicaWithoutAStoredHash(t *testing.T, h *history) *singleSegmentReplica {
	r := startSingleSegmentReplica(t, h)
	r.waitForTrim()
	state, err := r.loadDurableState(testLog)
	require.NoError(t, err)
	state.FirstFrameHash = 0
	_, err = r.rewriteCheckpoint(testLog, testReplica, &state)
	require.NoError(t, err)
	require.EqualValues(t, 2, r.startEngine(t)[0], "store state version")
	return r
}

// convert applies the upgrade entry, and converts the segment.
func (r *singleSegmentReplica) convert(t *testing.T) *singleSegmentReplica {
	r.history.addUpgrade(t)
	r.applyUpTo(testLog, r.history, r.history.getLastIndex())
	r.waitForTrim()
	r.requireConversion()
	return r
}

func TestForeignFirstBlockIsRepairedWithoutAStoredHash(t *testing.T) {
	r := startUpgradedReplica(t)
	r.writeForeignBlock(t)
	// This scrub must not adopt the hash of the foreign frame.
	_, err := r.Scrub(t.Context(), testLog, iosched.Maintenance)
	require.ErrorIs(t, err, store.ErrCorrupt)
	r.requireRepair(t)
}

func TestScrubRecoversTheFirstFrameHash(t *testing.T) {
	r := startUpgradedReplica(t)
	_, err := r.Scrub(t.Context(), testLog, iosched.Maintenance)
	require.NoError(t, err)
	r.writeForeignBlock(t)
	r.requireNoForeignRecord(t)
}

func TestRepairFromTheZeroPositionTakesNoOtherHistory(t *testing.T) {
	for _, sharedCount := range []int{0, 10} {
		other := newHistoryInFormat(t, 1, sharedCount, false)
		other.random = rand.New(rand.NewPCG(3, 0))
		other.addAppends(t, 300, 100)
		r := startUpgradedReplica(t)
		_, err := r.openSegment(t).WriteAt(make([]byte, vfs.BlockBytes), vfs.BlockBytes)
		require.NoError(t, err)
		source := startSingleSegmentReplica(t, other)
		_, err = r.Scrub(t.Context(), testLog, iosched.Maintenance, source.exportChunk)
		require.ErrorIs(t, err, store.ErrCorrupt)
		_, err = r.RepairAt(testLog, r.ListDamage(testLog)[0].Start, source.exportChunk)
		require.Error(t, err)
		r.requireRepair(t)
	}
}

func TestForeignFirstBlockIsRefusedWithoutAStoredHash(t *testing.T) {
	r := startUpgradedReplica(t)
	r.writeForeignBlock(t)
	r.requireNoForeignRecord(t)
	_, _, err := r.FindOffsetByTime(testLog, 0)
	require.ErrorIs(t, err, store.ErrCorrupt)
	r.requireRepair(t)
}

// createArchive archives the replica, and returns the directory of the archive archive.FormatID(testLog, 0).
func (r *singleSegmentReplica) createArchive(t *testing.T, hasWAL bool) *archive.Directory {
	if !hasWAL {
		r.close()
		r.testNode = startNodeWithOptions(t, "/empty-wal", Options{FS: r.fs, Directory: storePath})
	}
	archives, err := archive.OpenDirectory(r.fs, "/archives")
	require.NoError(t, err)
	require.NoError(t, archives.Create(archive.Origin{Log: testLog}, r.Engine))
	return archives
}

// writeForeignFrames overwrites the first block of the segment with frames of one record of valueBytes each.
func (r *singleSegmentReplica) writeForeignFrames(t *testing.T, valueBytes int) {
	batch := store.Batch{RecordCount: 1, Records: record.Append(nil, record.Record{Value: slices.Repeat([]byte{'x'}, valueBytes)})}
	var frames []byte
	for end := (store.Position{}); len(frames) < vfs.BlockBytes; {
		frames, end = store.AppendFrame(frames, end, batch)
	}
	_, err := r.openSegment(t).WriteAt(frames[:vfs.BlockBytes], 0)
	require.NoError(t, err)
}

func TestArchiveReturnsAForeignFirstBlockOnlyAsUnverified(t *testing.T) {
	for _, hasWAL := range []bool{true, false} {
		t.Run(fmt.Sprintf("hasWAL=%t", hasWAL), func(t *testing.T) {
			r := startUpgradedReplica(t)
			r.writeForeignFrames(t, 1)
			archives := r.createArchive(t, hasWAL)
			_, err := archives.ReadRecords(archive.FormatID(testLog, 0), 0)
			require.ErrorIs(t, err, archive.ErrUnverified)
			records, err := archives.ReadUnverifiedRecords(archive.FormatID(testLog, 0), 0)
			require.NoError(t, err)
			require.Equal(t, "x", string(records[0].Value))
		})
	}
}

// The foreign block has fewer and older records than the one that it replaces, so the later frames can follow it.
func TestForeignFirstBlockIsRefusedWithoutAWAL(t *testing.T) {
	for _, r := range []*singleSegmentReplica{startUpgradedReplica(t), startUpgradedReplica(t).convert(t)} {
		r.writeForeignFrames(t, 1000)
		archives := r.createArchive(t, false)
		records, err := archives.ReadRecords(archive.FormatID(testLog, 0), 0)
		if errors.Is(err, archive.ErrUnverified) {
			continue
		}
		// The archive may instead pass over the block, but must then report its offsets.
		require.NoError(t, err)
		require.NotEmpty(t, records)
		missingCount, err := archives.CountMissingOffsets(archive.FormatID(testLog, 0), 0)
		require.NoError(t, err)
		require.Positive(t, missingCount)
		require.Equal(t, records[0].Offset, missingCount)
		for _, served := range records {
			require.Equal(t, r.history.records[served.Offset], served)
		}
	}
}

func TestUnrepairableForeignFirstBlockIsRefusedWithoutAStoredHash(t *testing.T) {
	for _, r := range []*singleSegmentReplica{startUpgradedReplica(t), startUpgradedReplica(t).convert(t)} {
		r.writeForeignBlock(t)
		_, err := r.Scrub(t.Context(), testLog, iosched.Maintenance)
		require.ErrorIs(t, err, store.ErrCorrupt)
		r.requireNoForeignRecord(t)
	}
}

// A repair from the zero position restarts the verification, which must not repeat for several damaged ranges.
func TestScrubWithADivergedSourceEndsWithoutAStoredHash(t *testing.T) {
	other := newHistoryInFormat(t, 1, 10, false)
	other.random = rand.New(rand.NewPCG(3, 0))
	other.addAppends(t, 3000, 400)
	source := startSingleSegmentReplica(t, other)
	own := newHistoryInFormat(t, 1, 10, false)
	own.addAppends(t, 2000, 400)
	for own.sequencer.KeyCount() > 0 {
		own.addEntry(t, raft.EntryControl, sequencer.EncodeTrim(0))
	}
	for seed := range uint64(10) {
		r := startReplicaWithoutAStoredHash(t, own)
		status, err := r.Status(testLog)
		require.NoError(t, err)
		require.Greater(t, status.EndByte, uint64(2*repair.ReadBytes))
		random := rand.New(rand.NewPCG(seed, 0))
		for range 4 {
			_, err = r.openSegment(t).WriteAt(make([]byte, 1000), random.Int64N(int64(status.EndByte)-2*vfs.BlockBytes))
			require.NoError(t, err)
		}
		var fetchCount int
		_, err = r.Scrub(t.Context(), testLog, iosched.Maintenance, func(from store.Position) (store.Chunk, error) {
			if from.Byte == 0 {
				fetchCount++
				require.Less(t, fetchCount, 20, "fetches from the zero position with seed=%d", seed)
			}
			return source.exportChunk(from)
		})
		require.ErrorIs(t, err, store.ErrCorrupt)
	}
}
