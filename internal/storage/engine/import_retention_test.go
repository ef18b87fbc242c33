package engine

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

func measureSegmentBytes(t *testing.T, fs vfs.FS) (sizeBytes uint64) {
	for _, name := range listFiles(t, fs) {
		if info, err := fs.Stat(storePath + "/" + name); err == nil && strings.HasSuffix(name, ".seg") {
			sizeBytes += uint64(info.Size)
		}
	}
	return sizeBytes
}

func TestImportKeepsOnlyWhatItsSourceRetains(t *testing.T) {
	h := newHistory(t, 1, 20)
	fs := vfs.NewMemFS()
	source := startReplica(t, vfs.NewMemFS(), h, 20)
	receiver := startReplica(t, fs, h, 20)
	receiver.checkpoint(testLog)
	appliedRecords := h.records
	for range 10 {
		h.addAppends(t, 300, 100)
		source.applyUpTo(testLog, h, h.getLastIndex())
		receiver.pull(source, math.MaxInt)
		h.addTrim(t)
		source.applyUpTo(testLog, h, h.getLastIndex())
		require.NoError(t, receiver.TrimImport(t.Context(), testLog, h.sequencer.FirstOffset()))
		position, err := receiver.ImportPosition(testLog)
		require.NoError(t, err)
		require.Equal(t, source.getEnd(), position, "a trim must keep the progress")
		status, err := receiver.Status(testLog)
		require.NoError(t, err)
		require.Positive(t, status.UnappliedBytes)
		require.Less(t, status.UnappliedBytes, uint64(30<<10))
	}
	require.Less(t, measureSegmentBytes(t, fs), source.getEnd().Byte/5)
	records, err := receiver.Read(testLog, 0, math.MaxUint64, math.MaxInt, math.MaxInt)
	require.NoError(t, err)
	require.Equal(t, appliedRecords, records)
	require.NoError(t, receiver.install(source))
	requireEqualReplicas(t, h, source, receiver, fs)
}

func TestPowerLossDuringTheTrimOfAnImportLosesOnlyProgress(t *testing.T) {
	h := newHistory(t, 1, 600)
	fs := vfs.NewMemFS()
	source := startReplica(t, vfs.NewMemFS(), h, 600)
	receiver := startReplica(t, fs, h, 20)
	receiver.pull(source, math.MaxInt)
	receiver.checkpoint(testLog)
	h.addTrim(t)
	source.applyUpTo(testLog, h, h.getLastIndex())

	clones := make(chan *vfs.MemFS, 1000)
	fs.SetHook(func(vfs.Operation, string) error {
		clones <- fs.CrashClone(rand.New(rand.NewPCG(1, uint64(len(clones)))))
		return nil
	})
	require.NoError(t, receiver.TrimImport(t.Context(), testLog, h.sequencer.FirstOffset()))
	fs.SetHook(nil)
	require.Greater(t, len(clones), 10)
	for index := range len(clones) {
		restarted := startReplica(t, <-clones, h, 20)
		if index%2 == 0 {
			restarted.applyUpTo(testLog, h, h.getLastIndex())
		} else {
			restarted.pull(source, math.MaxInt)
			require.NoError(t, restarted.install(source))
		}
		restarted.requireHistory(testLog, h)
		restarted.close()
	}
}

// announceTrim passes the last trim of h to n, after modify has changed it, and waits for its effect.
func (n *testNode) announceTrim(h *history, modify func(*SourceTrim)) {
	saved, _, err := n.Snapshot(testLog)
	require.NoError(n.t, err)
	trim := SourceTrim{FirstOffset: h.sequencer.FirstOffset(), Index: h.getLastIndex(), Term: saved.Term + 1, Receiver: testReplica}
	modify(&trim)
	n.AnnounceSourceTrim(testLog, trim)
	n.waitForTrim()
}

func TestSourceTrimRemovesOnlyExpiredSegmentsOfTheSameHistory(t *testing.T) {
	h := newHistory(t, 1, 600)
	h.addTrim(t)
	fs := vfs.NewMemFS()
	receiver := startReplica(t, fs, h, 300)
	receiver.waitForTrim()
	segments := listSegments(t, fs)
	receiver.announceTrim(h, func(trim *SourceTrim) { trim.Term += 1 << 62 })
	receiver.announceTrim(h, func(trim *SourceTrim) { trim.Receiver++ })
	receiver.announceTrim(h, func(trim *SourceTrim) { trim.Term -= 2 })
	receiver.announceTrim(h, func(trim *SourceTrim) { trim.Index = 300 })
	require.Equal(t, segments, listSegments(t, fs))

	clones := make(chan *vfs.MemFS, 1000)
	fs.SetHook(func(operation vfs.Operation, _ string) error {
		if operation != vfs.OpRead {
			clones <- fs.CrashClone(rand.New(rand.NewPCG(1, uint64(len(clones)))))
		}
		return nil
	})
	receiver.announceTrim(h, func(*SourceTrim) {})
	fs.SetHook(nil)
	require.NotContains(t, listSegments(t, fs), segments[0])
	clones <- fs.CrashClone(nil)
	source := startReplica(t, vfs.NewMemFS(), h, h.getLastIndex())
	for index := range len(clones) {
		restarted := startReplica(t, <-clones, h, 300)
		// Another leader may still have the entries.
		if index%2 == 0 {
			restarted.applyUpTo(testLog, h, h.getLastIndex())
		} else {
			restarted.pull(source, math.MaxInt)
			require.NoError(t, restarted.install(source))
		}
		restarted.requireHistory(testLog, h)
		restarted.close()
	}
}

func TestSourceTrimRemovesRecordsWhoseKeysExpiredDuringTheOutage(t *testing.T) {
	h := newHistory(t, 1, 600)
	h.addTrim(t)
	receiver := startReplica(t, vfs.NewMemFS(), h, 300)
	receiver.waitForTrim()
	receiver.announceTrim(h, func(*SourceTrim) {})
	status, err := receiver.Status(testLog)
	require.NoError(t, err)
	require.Greater(t, h.sequencer.FirstOffset(), status.NextOffset)
	require.Zero(t, status.StoredBytes)
}

func TestSourceTrimRemovesNothingMoreAfterAForcedRecovery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHistory(t, 1, 600)
		h.addTrim(t)
		fs := vfs.NewMemFS()
		receiver := startReplica(t, fs, h, 300)
		defer time.Sleep(time.Second) // The flusher ends after the close of its store.
		defer receiver.close()
		receiver.waitForTrim()
		failKeyFileWrites(fs)
		receiver.announceTrim(h, func(*SourceTrim) {}) // Live keys limit the removal.
		expectedOffset := receiver.GetFirstOffset(testLog)
		for index := 300; index < len(h.entries); index++ {
			h.entries[index].Term += 1 << 62
		}
		receiver.applyUpTo(testLog, h, 580)
		receiver.waitForTrim()
		failStoreWrites(fs)
		receiver.Submit(testLog, h.getTask(580, 600))
		receiver.waitForIndex(receiver.applied, testLog, 600)
		receiver.RequestCheckpoint(testLog)
		time.Sleep(5 * time.Second)
		require.Equal(t, expectedOffset, receiver.GetFirstOffset(testLog))
	})
}
