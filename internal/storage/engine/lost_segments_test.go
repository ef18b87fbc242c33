package engine

import (
	"fmt"
	"math"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// newConvertedReplica returns the files of a stopped replica that has converted segments and sealed ones, and a running peer.
func newConvertedReplica(t *testing.T) (h *history, intact *vfs.MemFS, peer *testNode, expectedHash uint64) {
	h = newUpgradedHistory(t, 150)
	for h.sequencer.KeyCount() > 0 {
		h.addSeal(t) // Log time advances, so that the replica opens without a read of its keys.
	}
	h.addEntry(t, raft.EntryClient, record.Append(sequencer.AppendHeader(nil, &sequencer.Header{RecordCount: 1}), record.Record{}))
	peer = startReplica(t, vfs.NewMemFS(), h, h.getLastIndex())
	expectedHash, err := peer.ComputeHash(t.Context(), testLog, h.sequencer.NextOffset())
	require.NoError(t, err)
	h.records, err = peer.Read(testLog, 0, math.MaxUint64, math.MaxInt, math.MaxInt)
	require.NoError(t, err)
	intact = vfs.NewMemFS()
	original := startReplica(t, intact, h, h.getLastIndex())
	original.waitForTrim()
	original.requireConversion()
	original.close()
	require.NoError(t, intact.SyncAll(storePath))
	return h, intact, peer, expectedHash
}

// Without the other files, nothing tells where a lost segment began.
func TestScrubRestoresAnyRangeOfLostSegments(t *testing.T) {
	h, intact, peer, expectedHash := newConvertedReplica(t)
	paths := listSegments(t, intact)
	for first := range paths {
		for last := first; last < len(paths); last++ {
			for _, keepsOtherFiles := range []bool{true, false} {
				t.Run(fmt.Sprintf("first=%d,last=%d,keepsOtherFiles=%t", first, last, keepsOtherFiles), func(t *testing.T) {
					fs := intact.CrashClone(nil)
					for _, path := range paths[first : last+1] {
						require.NoError(t, fs.Remove(path))
					}
					for _, name := range listFiles(t, fs) {
						if !keepsOtherFiles && filepath.Ext(name) != ".seg" {
							require.NoError(t, fs.Remove(filepath.Join(storePath, name)))
						}
					}
					n := startReplica(t, fs, h, 0)
					_, err := n.Scrub(t.Context(), testLog, iosched.Maintenance, peer.exportChunk)
					require.NoError(t, err)
					require.Equal(t, expectedHash, n.requireHistory(testLog, h))
					n.requireConversion()
					n.close()
					require.Equal(t, expectedHash, startReplica(t, fs.CrashClone(nil), h, 0).requireHistory(testLog, h))
				})
			}
		}
	}
}

// A repair writes a segment's first frame last. If the segment has no file by then, all its frames are copied once more.
func TestRepairOfALostStoreWritesToTheFinalFilesAndResumesAfterACrash(t *testing.T) {
	h, intact, peer, expectedHash := newConvertedReplica(t)
	fs := intact.CrashClone(nil)
	for _, name := range listFiles(t, fs) {
		require.NoError(t, fs.Remove(filepath.Join(storePath, name)))
	}
	n := startReplica(t, fs, h, 0)
	var crashes []*vfs.MemFS
	lastPaths := map[uint64][]string{}
	_, err := n.Scrub(t.Context(), testLog, iosched.Maintenance, func(from store.Position) (store.Chunk, error) {
		crashes = append(crashes, fs.CrashClone(nil))
		lastPaths[from.Byte] = listSegments(t, fs)
		return peer.exportChunk(from)
	})
	require.NoError(t, err)
	paths := listSegments(t, fs)
	require.Greater(t, len(paths), 4)
	// The chunk that connects the range is written before the chain of the others is proved.
	for _, path := range paths[:len(paths)-2] {
		startByte, err := strconv.ParseUint(strings.Split(path, "-")[2], 16, 64)
		require.NoError(t, err)
		require.Contains(t, lastPaths[startByte], path)
	}
	for index, crashed := range append(crashes, fs.CrashClone(nil)) {
		restarted := startReplica(t, crashed, h, 0)
		_, err := restarted.Scrub(t.Context(), testLog, iosched.Maintenance, peer.exportChunk)
		require.NoError(t, err, "crash %d", index)
		require.Equal(t, expectedHash, restarted.requireHistory(testLog, h), "crash %d", index)
		restarted.close()
	}
}
