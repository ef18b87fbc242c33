package wal

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/raft"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// lastWrite is a WAL that lost power just after a frame was acknowledged, before the end marker was synced.
type lastWrite struct {
	before, after *vfs.MemFS
	path          string
	// The frame is [start, end), and its trailer ends at trailerEnd.
	start, end, trailerEnd int
}

var lastHardState = raft.HardState{Term: 7, Vote: testReplica}

// captureLastWrite writes batch to the WAL in fileSystem. The frame must fit in the active segment.
func captureLastWrite(t *testing.T, w *WAL, fileSystem *vfs.MemFS, batch *Batch) lastWrite {
	synctest.Wait()
	active := w.index.segments[len(w.index.segments)-1]
	write := lastWrite{before: fileSystem.CrashClone(nil), path: active.path, start: int(active.usedBytes)}
	require.NoError(t, w.Write(batch))
	write.after = fileSystem.CrashClone(nil)
	header, isValid, err := (&scanWindow{segment: active}).readHeader(int64(write.start), w.marker.salt)
	require.NoError(t, err)
	require.True(t, isValid && int(header.offset) == write.start)
	write.end = int(header.computeEnd())
	write.trailerEnd = int(header.computeTrailerEnd())
	return write
}

// createLastWrite returns a WAL in which logs 1 to 3 have one entry, and get another and a hard state in the
// last frame.
func createLastWrite(t *testing.T) (write lastWrite) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewMemFS()
		w, _ := openWAL(t, newTestOptions(fileSystem))
		first := NewBatch()
		last := NewBatch()
		for log := ids.LogID(1); log <= 3; log++ {
			first.AddEntries(log, testReplica, makeEntries(1, 1, 100))
			last.AddHardState(log, testReplica, lastHardState)
			last.AddEntries(log, testReplica, makeEntries(2, 1, 1500))
		}
		last.SetValue("key", []byte("value"))
		require.NoError(t, w.Write(first))
		write = captureLastWrite(t, w, fileSystem, last)
	})
	return write
}

// reopenWAL returns what Open recovers, after checking that all entries are readable.
func reopenWAL(t *testing.T, fileSystem vfs.FS) *Recovered {
	t.Helper()
	w, recovered, err := Open(newTestOptions(fileSystem))
	require.NoError(t, err)
	for log, state := range recovered.Logs {
		for _, entry := range state.Entries {
			entries, err := w.ReadEntries(log, entry.Index, entry.Index+1, math.MaxInt64)
			require.NoError(t, err)
			require.Equal(t, makeEntries(entry.Index, 1, int(entry.Size))[0].Data, entries[0].Data)
		}
	}
	require.NoError(t, w.Close())
	return recovered
}

// requireLastWriteAccounted checks that each log of createLastWrite has its entry or a floor, and counts the floors.
func requireLastWriteAccounted(t *testing.T, fileSystem vfs.FS, description string) (floorCount int) {
	t.Helper()
	recovered := reopenWAL(t, fileSystem)
	require.False(t, recovered.IsRollbackPossible, description)
	require.Equal(t, "value", string(recovered.Values["key"]), description)
	require.Len(t, recovered.Logs, 3, description)
	for _, state := range recovered.Logs {
		require.Equal(t, lastHardState, state.HardState, description)
		if len(state.Entries) == 2 {
			require.Zero(t, state.VoteFloor, description)
			continue
		}
		require.Len(t, state.Entries, 1, description)
		require.Equal(t, VoteFloor{Term: 1, Index: 2}, state.VoteFloor, description)
		floorCount++
	}
	return floorCount
}

// damageKinds overwrite a range of a file, or make it unreadable.
var damageKinds = map[string]func(t *testing.T, fileSystem *vfs.MemFS, path string, offset, sizeBytes int){
	"zeros": func(t *testing.T, fileSystem *vfs.MemFS, path string, offset, sizeBytes int) {
		overwriteBytes(t, fileSystem, path, offset, make([]byte, sizeBytes))
	},
	"garbage": func(t *testing.T, fileSystem *vfs.MemFS, path string, offset, sizeBytes int) {
		overwriteBytes(t, fileSystem, path, offset, generateBytes(rand.New(rand.NewPCG(uint64(offset), 0)), sizeBytes))
	},
	"EIO": func(t *testing.T, fileSystem *vfs.MemFS, path string, offset, sizeBytes int) {
		require.NoError(t, fileSystem.SetUnreadable(path, int64(offset), int64(sizeBytes)))
	},
}

func TestFlippedBitInLastWriteCostsAtMostOneRecord(t *testing.T) {
	write := createLastWrite(t)
	data := readFiles(t, write.after)[write.path]
	synctest.Test(t, func(t *testing.T) {
		totalCount := 0
		for offset := write.start; offset < write.trailerEnd; offset++ {
			// Of the padding, every 64th byte is enough.
			if data[offset] == 0 && offset > write.start+5200 && offset%64 != 0 {
				continue
			}
			damaged := write.after.CrashClone(nil)
			overwriteBytes(t, damaged, write.path, offset, []byte{data[offset] ^ 1<<(offset%8)})
			floorCount := requireLastWriteAccounted(t, damaged, fmt.Sprint("offset=", offset))
			require.LessOrEqual(t, floorCount, 1)
			totalCount += floorCount
		}
		require.Equal(t, 3*(recordHeaderBytes+entryHeaderBytes+1500), totalCount, "only entries cost a floor")
	})
}

func TestLostSectorOrBlockInLastWriteLeavesItsIdentity(t *testing.T) {
	write := createLastWrite(t)
	for kind, damage := range damageKinds {
		for _, sizeBytes := range []int{vfs.SectorBytes, vfs.BlockBytes} {
			for offset := write.start; offset < write.trailerEnd; offset += sizeBytes {
				damaged := write.after.CrashClone(nil)
				damage(t, damaged, write.path, offset, sizeBytes)
				if offset >= write.end && (sizeBytes == vfs.BlockBytes || kind == "EIO") {
					require.True(t, reopenWAL(t, damaged).HasNoTrailer, "erased successors look the same")
					continue
				}
				requireLastWriteAccounted(t, damaged, fmt.Sprintf("%s offset=%d sizeBytes=%d", kind, offset, sizeBytes))
			}
		}
	}
}

// tearWrite returns the files after a power loss that kept only the selected sectors of the write.
func (w lastWrite) tearWrite(t *testing.T, isKept func(sectorIndex int) bool) *vfs.MemFS {
	torn := w.before.CrashClone(nil)
	data := readFiles(t, w.after)[w.path]
	for offset := w.start; offset < w.trailerEnd; offset += vfs.SectorBytes {
		if isKept((offset - w.start) / vfs.SectorBytes) {
			overwriteBytes(t, torn, w.path, offset, data[offset:offset+vfs.SectorBytes])
		}
	}
	return torn
}

// The frames have an identity of several blocks, and follow a frame of the same size.
func TestTornWriteMakesRollbackPossibleOnlyIfItEqualsAnErasure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const logCount = 800
		fileSystem := vfs.NewMemFS()
		w, _ := openWAL(t, Options{FS: fileSystem, Directory: testDirectory, MaxSegmentBytes: 256 << 10})
		first := NewBatch()
		last := NewBatch()
		for log := range ids.LogID(logCount) {
			first.AddEntries(log+1, testReplica, makeEntries(1, 1, 1))
			last.AddEntries(log+1, testReplica, makeEntries(2, 1, 1))
		}
		require.NoError(t, w.Write(first))
		write := captureLastWrite(t, w, fileSystem, last)
		random := rand.New(rand.NewPCG(6, 6))
		for count := 0; count*vfs.SectorBytes < write.trailerEnd-write.start; count += 3 {
			for _, isKept := range []func(int) bool{
				func(i int) bool { return i < count },
				func(i int) bool { return i >= count },
				func(int) bool { return random.IntN(10) <= count%9 },
			} {
				kept := make([]bool, (write.trailerEnd-write.start)/vfs.SectorBytes)
				for i := range kept {
					kept[i] = isKept(i)
				}
				// The former trailer is replaced, and the new one is absent where a successor would have been.
				trailer := kept[(write.end-write.start)/vfs.SectorBytes:]
				isLikeErasure := !slices.Contains(kept[:len(trailer)], false) &&
					!slices.Contains(trailer[:emptyWriteBytes/vfs.SectorBytes], true)
				torn := write.tearWrite(t, func(i int) bool { return kept[i] })
				reopened, recovered := openWAL(t, newTestOptions(torn))
				require.Equal(t, isLikeErasure, recovered.IsRollbackPossible, "count=%d", count)
				require.Len(t, recovered.Logs, logCount)
				require.NoError(t, reopened.Close())
			}
		}
	})
}

func TestWriteThatLeftAnOldSectorCostsNoFloor(t *testing.T) {
	write := createLastWrite(t)
	for missing := range vfs.BlockBytes / vfs.SectorBytes {
		recovered := reopenWAL(t, write.tearWrite(t, func(i int) bool { return i != missing }))
		require.True(t, recovered.HasTornTail)
		require.Equal(t, reopenWAL(t, write.before.CrashClone(nil)).Logs, recovered.Logs)
	}
}

// crashDuringRecovery calls check with the files of power losses before each operation of a recovery of fileSystem,
// and of the recoveries of those, to the given depth.
func crashDuringRecovery(t *testing.T, fileSystem *vfs.MemFS, random *rand.Rand, depth int, check func(*vfs.MemFS)) {
	require.NoError(t, fileSystem.SyncAll("/"))
	var mutex sync.Mutex
	var clones []*vfs.MemFS
	fileSystem.SetHook(func(operation vfs.Operation, _ string) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operation != vfs.OpRead && depth > 0 {
			clones = append(clones, fileSystem.CrashClone(random), fileSystem.CrashCloneGarbled(random))
		}
		return nil
	})
	check(fileSystem)
	for _, clone := range clones {
		crashDuringRecovery(t, clone, random, depth-1, check)
	}
}

func TestLossSurvivesPowerLossDuringRecovery(t *testing.T) {
	write := createLastWrite(t)
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(7, 7))
		withIdentity := write.after.CrashClone(nil)
		damageKinds["zeros"](t, withIdentity, write.path, write.start, vfs.SectorBytes)
		crashDuringRecovery(t, withIdentity, random, 2, func(crashed *vfs.MemFS) {
			require.Equal(t, 1, requireLastWriteAccounted(t, crashed, "with an identity"))
		})

		withoutIdentity := write.after.CrashClone(nil)
		damageKinds["zeros"](t, withoutIdentity, write.path, write.start+frameHeaderBytes, write.trailerEnd-write.start)
		crashDuringRecovery(t, withoutIdentity, random, 2, func(crashed *vfs.MemFS) {
			require.True(t, reopenWAL(t, crashed).IsRollbackPossible)
		})
	})
}

func TestUnreadableOrTruncatedTailMakesRollbackPossible(t *testing.T) {
	write := createLastWrite(t)
	unreadable := write.after.CrashClone(nil)
	damageKinds["EIO"](t, unreadable, write.path, write.start, write.trailerEnd-write.start)
	require.True(t, reopenWAL(t, unreadable).IsRollbackPossible)
	for sizeBytes := write.start; sizeBytes < write.trailerEnd; sizeBytes += vfs.SectorBytes {
		truncated := write.after.CrashClone(nil)
		replaceContents(t, truncated, write.path, readFiles(t, truncated)[write.path][:sizeBytes])
		require.True(t, reopenWAL(t, truncated).IsRollbackPossible, "sizeBytes=%d", sizeBytes)
	}
}

// loseBatch returns the files after the whole frame of batch, written to the WAL in fileSystem, became unreadable.
func loseBatch(t *testing.T, fileSystem *vfs.MemFS, batch *Batch) *vfs.MemFS {
	w, _ := openWAL(t, newTestOptions(fileSystem))
	write := captureLastWrite(t, w, fileSystem, batch)
	require.NoError(t, w.Close())
	damageKinds["EIO"](t, write.after, write.path, write.start, write.end-write.start)
	return write.after
}

func TestIdentityCoversEveryKindOfRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewMemFS()
		w, _ := openWAL(t, newTestOptions(fileSystem))
		batch := NewBatch()
		for log := ids.LogID(1); log <= 5; log++ {
			batch.AddHardState(log, testReplica, raft.HardState{Term: 3, Commit: 1})
			batch.AddEntries(log, testReplica, makeEntries(1, 2, 10))
		}
		require.NoError(t, w.Write(batch))
		require.NoError(t, w.Close())
		expected := reopenWAL(t, fileSystem.CrashClone(nil)).Logs

		batch = NewBatch()
		batch.AddEntries(1, testReplica, []raft.Entry{{Index: 2, Term: 4, Kind: raft.EntryConfig}, {Index: 3, Term: 4}})
		batch.AddHardState(1, testReplica, raft.HardState{Term: 5, Vote: 9, Commit: 3})
		expected[1].HardState = raft.HardState{Term: 5, Vote: 9, Commit: 1}
		expected[1].VoteFloor = VoteFloor{Term: 4, Index: 3}
		batch.AddSnapshot(2, testReplica, 50, []byte("snapshot"), false)
		expected[2].VoteFloor = VoteFloor{Term: 3, Index: 50}
		batch.AddCheckpoint(3, testReplica, 2, []byte("checkpoint"))
		batch.AddDelete(4, testReplica)
		delete(expected, 4)
		for _, log := range []ids.LogID{5, 6} {
			batch.AddEntries(log, testReplica+1, makeEntries(1, 1, 10))
			expected[log] = &LogState{Replica: testReplica + 1, VoteFloor: VoteFloor{Term: 1, Index: 1}}
		}
		require.Equal(t, expected, reopenWAL(t, loseBatch(t, fileSystem, batch)).Logs)
	})
}

func TestVoteFloorStaysUntilItIsReached(t *testing.T) {
	for name, reachFloor := range map[string]func(*Batch){
		"same entries": func(b *Batch) { b.AddEntries(1, testReplica, makeEntries(5, 1, 10)) },
		"later term": func(b *Batch) {
			b.AddEntries(1, testReplica, []raft.Entry{{Index: 1, Term: 2, Data: []byte{1}}})
		},
		"snapshot":    func(b *Batch) { b.AddSnapshot(1, testReplica, 5, nil, false) },
		"new replica": func(b *Batch) { b.AddHardState(1, testReplica+1, lastHardState) },
	} {
		synctest.Test(t, func(t *testing.T) {
			fileSystem := loseBatch(t, vfs.NewMemFS(), makeEntryBatch(1, 1, 5, 10))
			// A second, smaller loss does not lower the floor.
			fileSystem = loseBatch(t, fileSystem, makeEntryBatch(1, 1, 2, 10))
			w, _ := openWAL(t, newTestOptions(fileSystem))
			require.NoError(t, w.Write(makeEntryBatch(1, 1, 4, 10)))
			for index := uint64(1); index <= 30; index++ {
				require.NoError(t, w.Write(makeEntryBatch(2, index, 1, 10_000)))
				writeCheckpoint(t, w, 2, index)
				w.Release(2, index)
				time.Sleep(time.Second)
			}
			require.NoError(t, w.Close())
			require.Greater(t, w.index.segments[0].sequence, uint32(10))

			w, recovered := openWAL(t, newTestOptions(fileSystem))
			require.Equal(t, VoteFloor{Term: 1, Index: 5}, recovered.Logs[1].VoteFloor, name)
			batch := NewBatch()
			reachFloor(batch)
			require.NoError(t, w.Write(batch))
			require.Zero(t, reopenWAL(t, fileSystem.CrashClone(nil)).Logs[1].VoteFloor, name)
		})
	}
}

func TestLostSnapshotDoesNotLowerTheIndexOfAVoteFloor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		makeSnapshotBatch := func() *Batch {
			batch := NewBatch()
			batch.AddHardState(1, testReplica, lastHardState)
			batch.AddSnapshot(1, testReplica, 5, nil, false)
			return batch
		}
		fileSystem := loseBatch(t, vfs.NewMemFS(), makeEntryBatch(1, 1, 9, 10))
		fileSystem = loseBatch(t, fileSystem, makeSnapshotBatch())
		w, _ := openWAL(t, newTestOptions(fileSystem))
		require.NoError(t, w.Write(makeSnapshotBatch()))
		require.EqualValues(t, 9, reopenWAL(t, fileSystem.CrashClone(nil)).Logs[1].VoteFloor.Index)
	})
}

// A torn frame leaves valid records at addresses that a later frame uses too.
func TestRecordOfEarlierTornFrameIsNotSalvaged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewMemFS()
		w, _ := openWAL(t, newTestOptions(fileSystem))
		write := captureLastWrite(t, w, fileSystem, makeEntryBatch(1, 1, 1, 100))
		start := w.index.logs[1].spans[0].address
		stale := record{kind: kindEntries, log: 1, replica: testReplica, index: 1, entries: makeEntries(9, 1, 100)}
		overwriteBytes(t, write.after, write.path, int(start.offset), stale.appendTo(nil, start))
		require.Equal(t, &LogState{Replica: testReplica, VoteFloor: VoteFloor{Term: 1, Index: 1}},
			reopenWAL(t, write.after).Logs[1])
	})
}
