package keyindex

import (
	"encoding/binary"
	"flag"
	"iter"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

var benchmarkKeyCount = flag.Uint64("keys", 4_000_000, "number of keys in the files of a benchmark")

// makeSortedKey returns the key at index of keyCount pseudorandom keys in hash order, whose offsets begin at start.
func makeSortedKey(index, keyCount, start uint64) sequencer.Key {
	var random rand.PCG
	random.Seed(start+index, (start+index)*0x9e3779b97f4a7c15)
	key := sequencer.Key{PayloadHash: random.Uint64(), Offset: start + index, TimeSeconds: 1, HasCreationTime: true}
	stride := math.MaxUint64 / keyCount
	binary.BigEndian.PutUint64(key.Hash[:], index*stride+random.Uint64()%stride)
	binary.BigEndian.PutUint64(key.Hash[8:], random.Uint64())
	return key
}

func generateKeys(offsets Range) iter.Seq2[sequencer.Key, error] {
	return func(yield func(sequencer.Key, error) bool) {
		keyCount := offsets.End - offsets.Start
		for index := uint64(0); index < keyCount && yield(makeSortedKey(index, keyCount, offsets.Start), nil); index++ {
		}
	}
}

// countingFS counts reads, and makes each reach the disk while isUncached is true.
type countingFS struct {
	vfs.FS
	readCount  atomic.Int64
	isUncached bool
}

type countingFile struct {
	vfs.File
	readCount *atomic.Int64
}

func (c *countingFS) Open(path string, flags vfs.Flags) (vfs.File, error) {
	if c.isUncached {
		flags |= vfs.Direct
	}
	handle, err := c.FS.Open(path, flags)
	if err != nil {
		return nil, err
	}
	return countingFile{handle, &c.readCount}, nil
}

func (f countingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.readCount.Add(1)
	return f.File.ReadAt(buffer, offset)
}

func measureCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// runMeasured runs the benchmark's loop, and reports the time and the CPU time for each of the keyCount keys of an operation.
func runMeasured(b *testing.B, keyCount uint64, prepare, operation func()) {
	var cpuTime time.Duration
	if prepare == nil {
		cpuTime = -measureCPUTime(b)
		for b.Loop() {
			operation()
		}
		cpuTime += measureCPUTime(b)
	} else {
		for b.Loop() {
			b.StopTimer()
			prepare()
			cpuTime -= measureCPUTime(b)
			b.StartTimer()
			operation()
			cpuTime += measureCPUTime(b)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/float64(keyCount), "ns/key")
	b.ReportMetric(float64(cpuTime)/float64(b.N)/float64(keyCount), "cpu-ns/key")
}

// replaceFiles leaves s with fileCount files of equal size.
func replaceFiles(b *testing.B, s *Set, fileCount uint64) (all Range) {
	require.NoError(b, s.RemoveExpiredFiles(b.Context(), testClass, math.MaxUint64))
	for range fileCount {
		offsets := Range{all.End, all.End + *benchmarkKeyCount/fileCount}
		require.NoError(b, s.WriteFile(b.Context(), testClass, offsets, generateKeys(offsets)))
		all.End = offsets.End
	}
	return all
}

func BenchmarkWriteFile(b *testing.B) {
	s := openSet(b, Options{FS: vfs.OS, Path: b.TempDir()})
	runMeasured(b, *benchmarkKeyCount, func() { replaceFiles(b, s, 0) }, func() { replaceFiles(b, s, 1) })
	info, err := vfs.OS.Stat(s.getFiles()[0].path)
	require.NoError(b, err)
	b.ReportMetric(float64(info.Size)/float64(*benchmarkKeyCount), "disk-B/key")
}

func BenchmarkMerge(b *testing.B) {
	b.ReportAllocs()
	s := openSet(b, Options{FS: vfs.OS, Path: b.TempDir()})
	runMeasured(b, *benchmarkKeyCount, func() { replaceFiles(b, s, mergeFileCount) }, func() { require.NoError(b, compactFully(s, testWindow)) })
	require.Len(b, s.ListRanges(), 1)
}

// BenchmarkSet uses the mean number of files of a busy log.
func BenchmarkSet(b *testing.B) {
	const fileCount = 15
	fileSystem := &countingFS{FS: vfs.OS}
	options := Options{FS: fileSystem, Path: b.TempDir()}
	s := openSet(b, options)
	all := replaceFiles(b, s, fileCount)
	random := rand.New(rand.NewPCG(1, 2))
	pickNewKey := func() sequencer.Key { return makeSortedKey(random.Uint64N(1<<40), 1<<40, all.End) }
	pickStoredKey := func() sequencer.Key {
		offset, fileKeyCount := random.Uint64N(all.End), all.End/fileCount
		return makeSortedKey(offset%fileKeyCount, fileKeyCount, offset-offset%fileKeyCount)
	}
	runCase := func(name string, keyCount uint64, operation func(b *testing.B)) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			fileSystem.readCount.Store(0)
			runMeasured(b, keyCount, nil, func() { operation(b) })
			b.ReportMetric(float64(fileSystem.readCount.Load())/float64(b.N)/float64(keyCount), "reads/key")
		})
	}
	runLookups := func(name string, batchSize uint64, pickKey func() sequencer.Key) {
		keys, hashes := make([]sequencer.Key, batchSize), make([]sequencer.KeyHash, batchSize)
		runCase(name, batchSize, func(b *testing.B) {
			for index := range keys {
				keys[index] = pickKey()
				hashes[index] = keys[index].Hash
			}
			actual, _, err := s.Lookup(b.Context(), all, hashes)
			for index, expected := range keys {
				if expected.Offset >= all.End {
					expected = sequencer.Key{}
				}
				if err != nil || actual[index] != expected {
					b.Fatalf("err=%v actual=%v expected=%v", err, actual, expected)
				}
			}
		})
	}
	runCase("Open", 1, func(b *testing.B) { openSet(b, options) })
	b.Run("LoadFilters", func(b *testing.B) {
		runMeasured(b, all.End, func() { s.SetResidency(NothingResident) }, func() { loadResidency(b, s, FiltersResident) })
		b.ReportMetric(float64(s.GetResidentBytes())/float64(all.End), "budget-B/key")
		heapBytes := measureHeapBytes()
		s.SetResidency(NothingResident)
		b.ReportMetric(float64(heapBytes-measureHeapBytes())/float64(all.End), "heap-B/key")
	})
	loadResidency(b, s, FiltersResident)
	runCase("ProveAbsent", 1, func(*testing.B) { s.ProveAbsent(all, pickNewKey().Hash) })
	runLookups("Filters/New/Batch=64", 64, pickNewKey)
	frequentKeys := make([]sequencer.Key, 100)
	for index := range frequentKeys {
		frequentKeys[index] = pickStoredKey()
	}
	runLookups("Filters/Repeat/PageCache", 1, func() sequencer.Key { return frequentKeys[random.IntN(len(frequentKeys))] })
	fileSystem.isUncached = true
	runLookups("Filters/Repeat/Disk", 1, pickStoredKey)
	for residency, name := range []string{"Nothing", "Indexes"} {
		loadResidency(b, s, Residency(residency))
		runLookups(name+"/New/Disk", 1, pickNewKey)
	}
}
