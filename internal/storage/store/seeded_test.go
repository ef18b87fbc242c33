package store

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

const (
	seededFrameCount    = 250
	seededVersion1Count = 60
)

// seededRun is a store under random operations and faults, with the checkpoint that a replica would have.
type seededRun struct {
	t      *testing.T
	random *rand.Rand
	m      *model
	fs     *vfs.MemFS
	s      *Store

	checkpoint     Extent
	lastBlock      []byte
	firstFrameHash uint64
}

func (r *seededRun) open(fs *vfs.MemFS) {
	directory, _ := openStores(r.t, Options{FS: fs, SegmentBytes: 2000, BlockBytes: 200, MaxOpenFiles: 8, BufferBytes: 1 << 20}, 0)
	s, err := directory.OpenCheckpoint(testName, r.checkpoint, r.checkpoint.Start.Offset, r.lastBlock, r.firstFrameHash)
	require.NoError(r.t, err)
	r.fs, r.s = fs, s
}

// findAppendIndex returns the number of appends before the store's end, which may lie after a header or before a seal.
func (r *seededRun) findAppendIndex() int {
	index, isFound := slices.BinarySearchFunc(r.m.positions, r.s.Extent().End, compareBytes)
	if !isFound {
		index--
	}
	return index
}

func (r *seededRun) write() {
	low := r.findAppendIndex()
	r.m.writeFrames(r.t, r.s, low, min(low+1+r.random.IntN(20), seededFrameCount))
}

// saveCheckpoint stays behind the store's end at times, as during a snapshot transfer.
func (r *seededRun) saveCheckpoint() {
	next := Extent{Start: r.checkpoint.Start, End: r.m.positions[max(r.findAppendIndex()-r.random.IntN(2)*r.random.IntN(40), 0)]}
	if next.End.Byte < r.checkpoint.End.Byte {
		next.End = r.checkpoint.End
	}
	if r.random.IntN(4) == 0 {
		start := r.s.PlanTrim(min(next.Start.Offset+r.random.Uint64N(60), next.End.Offset))
		if start.Byte <= next.End.Byte {
			next.Start = start
		}
	}
	lastBlock, err := r.s.ReadLastBlock(next.End)
	require.NoError(r.t, err)
	syncStore(r.t, r.s)
	r.checkpoint, r.lastBlock, r.firstFrameHash = next, lastBlock, r.s.FirstFrameHash()
	require.NoError(r.t, r.s.RemoveBefore(next.Start))
}

func (r *seededRun) convert() {
	if r.checkpoint.End.Byte < r.m.positions[seededVersion1Count].Byte {
		return
	}
	for _, extent := range r.s.ListUnconverted(r.checkpoint.End) {
		require.NoError(r.t, r.s.ConvertSegment(r.t.Context(), iosched.Maintenance, extent.Start))
	}
}

// damageFile damages or removes any file while the store is closed, and then repairs the store.
func (r *seededRun) damageFile() {
	fs := r.fs.CrashClone(r.random)
	if names := listFiles(r.t, fs); len(names) > 0 {
		path := filepath.Join(testPath, names[r.random.IntN(len(names))])
		if info, _ := fs.Stat(path); info.Size == 0 || r.random.IntN(2) == 0 {
			require.NoError(r.t, fs.Remove(path))
		} else {
			require.NoError(r.t, fs.FlipBit(path, r.random.Int64N(min(info.Size, 5000))))
		}
	}
	r.open(fs)
	if r.checkpoint.Start.Offset < r.checkpoint.End.Offset {
		r.m.checkReads(r.t, r.s, r.checkpoint, func(err error) { require.ErrorIs(r.t, err, ErrCorrupt) })
	}
	repairAll(r.t, r.m, r.s)
	syncStore(r.t, r.s)
}

// crashDuring cuts the power before a random file operation of operation, or after it.
func (r *seededRun) crashDuring(operation func()) {
	var mutex sync.Mutex
	var crashed *seededRun
	remainingCount, random := r.random.IntN(30), rand.New(rand.NewPCG(r.random.Uint64(), 0))
	crash := func() {
		crashed = new(*r)
		crashed.fs = r.fs.CrashClone(random)
	}
	r.fs.SetHook(func(operation vfs.Operation, _ string) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operation != vfs.OpRead && remainingCount == 0 {
			crash()
		}
		if operation != vfs.OpRead {
			remainingCount--
		}
		return nil
	})
	operation()
	r.fs.SetHook(nil)
	if crashed == nil {
		crash()
	}
	*r = *crashed
	r.open(r.fs)
}

var seedCount = flag.Uint64("seeds", 30, "number of random runs of a store")

// listSeeds adds the seeds that found a power loss inside Truncate, and a repair that the checkpoint's last block undid.
func listSeeds() []uint64 {
	seeds := []uint64{71, 267, 3710}
	for seed := range *seedCount {
		seeds = append(seeds, seed)
	}
	return seeds
}

func TestStoreMatchesModelUnderRandomOperationsAndFaults(t *testing.T) {
	for _, seed := range listSeeds() {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			r := &seededRun{t: t, random: rand.New(rand.NewPCG(seed, 2))}
			r.m = newUpgradedModel(seed, seededFrameCount, seededVersion1Count, shortSegmentBytes*(1+seed%3*4))
			r.open(vfs.NewMemFS())
			truncate := func() { require.NoError(t, r.s.Truncate(r.checkpoint.End)) }
			operations := []func(){r.write, r.write, r.saveCheckpoint, r.saveCheckpoint, r.saveCheckpoint, r.convert, truncate}
			for step := range 150 {
				switch operation := operations[r.random.IntN(len(operations))]; r.random.IntN(12) {
				case 0, 1:
					r.crashDuring(operation)
				case 2:
					r.damageFile()
				default:
					operation()
				}
				extent := r.s.Extent()
				require.Equal(t, r.checkpoint.Start, extent.Start)
				for _, unconverted := range r.s.ListUnconverted(extent.End) {
					require.LessOrEqual(t, unconverted.End.Byte, r.m.positions[seededVersion1Count].Byte)
				}
				require.GreaterOrEqual(t, extent.End.Byte, r.checkpoint.End.Byte)
				if step%10 == 0 && extent.Start.Offset < extent.End.Offset {
					r.m.requireReads(t, r.s, extent)
				}
			}
		})
	}
}

func TestReadsOfRetiredSegmentsDuringWritesSyncsAndTrims(t *testing.T) {
	const frameCount = 600
	m := newUpgradedModel(1, frameCount, 0, shortSegmentBytes)
	_, s := openStore(t, vfs.NewMemFS(), Extent{})
	m.writeFrames(t, s, 0, 30)
	var isDone atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer isDone.Store(true)
	for range 3 {
		readers.Go(func() {
			for !isDone.Load() {
				extent := s.Extent()
				m.checkReads(t, s, extent, func(err error) {
					assert.NotEqual(t, extent.Start, s.Extent().Start, "failure without a trim: %v", err)
				})
			}
		})
	}
	for low := 30; low < frameCount; low += 3 {
		m.writeFrames(t, s, low, low+3)
		syncStore(t, s)
		if low%60 == 0 {
			require.NoError(t, s.RemoveBefore(s.PlanTrim(m.positions[low/2].Offset)))
		}
	}
	require.Positive(t, s.manifest.Len())
}
