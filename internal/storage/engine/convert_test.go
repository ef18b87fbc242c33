package engine

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// newUpgradedHistory returns a history with frames of version 1, the upgrade entry, and laterCount further entries.
func newUpgradedHistory(t *testing.T, laterCount int) *history {
	h := newHistoryInFormat(t, 1, 200, false)
	h.addUpgrade(t)
	h.addAppends(t, laterCount, 100)
	return h
}

// convertSegments returns the number of converted bytes.
func (n *testNode) convertSegments() (sizeBytes uint64, err error) {
	err = n.ConvertSegments(n.t.Context(), testLog, func(segmentBytes uint64) { sizeBytes += segmentBytes })
	return sizeBytes, err
}

func (n *testNode) requireConversion() {
	n.t.Helper()
	expectedBytes := n.CountUnconvertedBytes(testLog)
	sizeBytes, err := n.convertSegments()
	require.NoError(n.t, err)
	require.Equal(n.t, expectedBytes, sizeBytes)
	require.Zero(n.t, n.CountUnconvertedBytes(testLog))
}

func TestConversionWaitsForTheCheckpointOfTheUpgradeEntry(t *testing.T) {
	h := newUpgradedHistory(t, 0)
	n := startReplica(t, vfs.NewMemFS(), h, h.getLastIndex()-1)
	requireNoConversion := func() {
		sizeBytes, err := n.convertSegments()
		require.NoError(t, err)
		require.Zero(t, sizeBytes)
		require.Equal(t, n.getEnd().Byte, n.CountUnconvertedBytes(testLog))
	}
	n.waitForTrim()
	requireNoConversion()
	n.applyUpTo(testLog, h, h.getLastIndex())
	requireNoConversion()
	n.waitForTrim()
	n.requireConversion()
}

func TestConvertedReplicaEqualsAnUnconvertedOne(t *testing.T) {
	h := newUpgradedHistory(t, 100)
	unconverted := startReplica(t, vfs.NewMemFS(), h, h.getLastIndex())
	converted := startReplica(t, vfs.NewMemFS(), h, 201)
	converted.waitForTrim()
	converted.requireConversion()
	converted.applyUpTo(testLog, h, h.getLastIndex())
	expectedHash := unconverted.requireHistory(testLog, h)
	require.Equal(t, expectedHash, converted.requireHistory(testLog, h))
	digest, err := unconverted.GetDigest(testLog)
	require.NoError(t, err)
	require.NoError(t, converted.CheckDigest(t.Context(), testLog, digest))

	receiver := startReplica(t, vfs.NewMemFS(), h, 0)
	receiver.pull(converted, math.MaxInt)
	require.NoError(t, receiver.install(converted))
	receiver.requireConversion()
	require.Equal(t, expectedHash, receiver.requireHistory(testLog, h))
}

func TestPowerLossAtEveryStepOfAConversionLosesNothing(t *testing.T) {
	for _, laterCount := range []int{0, 20} {
		t.Run(fmt.Sprint("laterCount=", laterCount), func(t *testing.T) {
			h := newUpgradedHistory(t, laterCount)
			fs := vfs.NewMemFS()
			n := startReplica(t, fs, h, h.getLastIndex())
			n.waitForTrim()
			var crashes []*vfs.MemFS
			random := rand.New(rand.NewPCG(1, 0))
			addCrashes := func() {
				crashes = append(crashes, fs.CrashClone(nil), fs.CrashClone(random), fs.CrashClone(random))
			}
			fs.SetHook(func(operation vfs.Operation, path string) error {
				if operation != vfs.OpRead && strings.HasPrefix(path, storePath) {
					addCrashes()
				}
				return nil
			})
			n.requireConversion()
			fs.SetHook(nil)
			addCrashes()
			segmentCount := len(listSegments(t, fs))
			require.Greater(t, len(crashes), 9*segmentCount)
			for _, crashed := range crashes {
				restarted := startReplica(t, crashed, h, h.getLastIndex())
				restarted.requireHistory(testLog, h)
				restarted.requireConversion()
				restarted.requireHistory(testLog, h)
				require.Len(t, listSegments(t, crashed), segmentCount)
				restarted.close()
			}
		})
	}
}

func TestConversionSkipsAForeignSegmentUntilItsRepair(t *testing.T) {
	h := newUpgradedHistory(t, 20)
	fs, otherFS := vfs.NewMemFS(), vfs.NewMemFS()
	n := startReplica(t, fs, h, h.getLastIndex())
	n.waitForTrim()
	startReplica(t, otherFS, newHistoryInFormat(t, 2, 200, false), 200).waitForTrim()
	foreign, err := vfs.ReadFile(otherFS, listSegments(t, otherFS)[0])
	require.NoError(t, err)
	require.NoError(t, vfs.WriteFile(fs, listSegments(t, fs)[0], foreign))

	totalBytes := n.CountUnconvertedBytes(testLog)
	sizeBytes, err := n.convertSegments()
	require.ErrorIs(t, err, store.ErrCorrupt)
	require.Positive(t, sizeBytes, "the later segments")
	require.Less(t, sizeBytes, totalBytes)

	peer := startReplica(t, vfs.NewMemFS(), h, h.getLastIndex())
	_, err = n.Scrub(t.Context(), testLog, iosched.Maintenance, peer.exportChunk)
	require.NoError(t, err)
	n.requireConversion()
	n.requireHistory(testLog, h)
}

// limitedFS reports freeBytes as its free space.
type limitedFS struct {
	vfs.FS
	freeBytes atomic.Int64
}

func (f *limitedFS) Usage(string) (vfs.Usage, error) {
	return vfs.Usage{FreeBytes: f.freeBytes.Load()}, nil
}

func TestConversionLeavesTheReservedDiskSpace(t *testing.T) {
	h := newUpgradedHistory(t, 20)
	fs := &limitedFS{FS: vfs.NewMemFS()}
	fs.freeBytes.Store(conversionReserveBytes + 1)
	n := startReplica(t, fs, h, h.getLastIndex())
	n.waitForTrim()
	sizeBytes, err := n.convertSegments()
	require.ErrorIs(t, err, vfs.ErrNoSpace)
	require.Zero(t, sizeBytes)
	fs.freeBytes.Add(int64(n.CountUnconvertedBytes(testLog)))
	n.requireConversion()
}

func TestConversionOnAFullDiskChangesNothing(t *testing.T) {
	h := newUpgradedHistory(t, 20)
	fs := vfs.NewFaultFS(vfs.NewMemFS())
	// The disk becomes full after the check of its free space.
	reporting := &limitedFS{FS: fs}
	reporting.freeBytes.Store(math.MaxInt64)
	n := startReplica(t, reporting, h, h.getLastIndex())
	n.waitForTrim()
	expected := readStoreFiles(t, fs)
	fs.SetFaults(vfs.Faults{DiskFull: true})
	_, err := n.convertSegments()
	require.ErrorIs(t, err, vfs.ErrNoSpace)
	require.Equal(t, expected, readStoreFiles(t, fs))
	fs.SetFaults(vfs.Faults{})
	n.requireConversion()
	n.requireHistory(testLog, h)
}
