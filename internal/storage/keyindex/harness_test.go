package keyindex

import (
	"context"
	"io"
	"iter"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

const (
	testClass  = iosched.Maintenance
	testPath   = "keys-7"
	testWindow = 24 * time.Hour
)

func newOptions(fileSystem vfs.FS) Options {
	return Options{FS: fileSystem, Path: testPath, Log: 7, Nonce: 9, partitionKeyCount: 2*blockKeyCount + 20}
}

func openSet(t testing.TB, options Options) *Set {
	s, err := Open(options)
	require.NoError(t, err)
	return s
}

func makeHash(number uint64) sequencer.KeyHash {
	return sequencer.HashLegacyKey(strconv.FormatUint(number, 10)) // The file in testdata has these hashes.
}

// makeKeys returns a distinct key for each offset, all of one creation time.
func makeKeys(offsets Range) (keys []sequencer.Key) {
	for offset := offsets.Start; offset < offsets.End; offset++ {
		keys = append(keys, sequencer.Key{Hash: makeHash(offset), PayloadHash: ^offset, Offset: offset, TimeSeconds: 1, HasCreationTime: true})
	}
	return keys
}

func listHashes(keys []sequencer.Key) (hashes []sequencer.KeyHash) {
	for _, key := range keys {
		hashes = append(hashes, key.Hash)
	}
	return hashes
}

func iterateKeys(keys []sequencer.Key) iter.Seq2[sequencer.Key, error] {
	return func(yield func(sequencer.Key, error) bool) {
		for _, key := range keys {
			if !yield(key, nil) {
				return
			}
		}
	}
}

func writeKeys(s *Set, offsets Range, keys []sequencer.Key) error {
	sorted := slices.Clone(keys)
	slices.SortFunc(sorted, CompareKeys)
	return s.WriteFile(context.Background(), testClass, offsets, iterateKeys(sorted))
}

// writeRanges writes makeKeys of each range.
func writeRanges(t testing.TB, s *Set, ranges ...Range) {
	for _, offsets := range ranges {
		require.NoError(t, writeKeys(s, offsets, makeKeys(offsets)))
	}
}

// requireRange checks that s finds makeKeys(offsets).
func requireRange(t testing.TB, s *Set, offsets Range) {
	expected := makeKeys(offsets)
	actual, _, err := s.Lookup(t.Context(), offsets, listHashes(expected))
	require.NoError(t, err)
	require.True(t, slices.Equal(expected, actual), "keys of range=%v differ", offsets)
}

func compactFully(s *Set, window time.Duration) error {
	for {
		if isRepeatNeeded, err := s.Compact(context.Background(), testClass, window); err != nil || !isRepeatNeeded {
			return err
		}
	}
}

func loadResidency(t testing.TB, s *Set, residency Residency) (isComplete bool) {
	s.SetResidency(residency)
	isComplete, err := s.LoadResidentSections(t.Context(), testClass)
	require.NoError(t, err)
	return isComplete
}

func copyFile(destination, source *Set, offsets Range) error {
	export, err := source.ExportFile(context.Background(), iosched.Snapshot, offsets)
	if err != nil {
		return err
	}
	defer export.Close()
	return destination.ImportFile(context.Background(), iosched.Snapshot, offsets, copyFrom(export))
}

func listNames(t testing.TB, fileSystem vfs.FS) []string {
	names, err := fileSystem.List(testPath)
	require.NoError(t, err)
	return names
}

func readBytes(t testing.TB, s *Set, f *file) []byte {
	data, err := vfs.ReadFile(s.options.FS, f.path)
	require.NoError(t, err)
	return data
}

func countReads(fileSystem *vfs.MemFS, operation func()) int {
	var readCount atomic.Int64
	fileSystem.SetHook(func(operation vfs.Operation, _ string) error {
		if operation == vfs.OpRead {
			readCount.Add(1)
		}
		return nil
	})
	defer fileSystem.SetHook(nil)
	operation()
	return int(readCount.Load())
}

// history is the model of a log: its keys in offset order. Hashes are reused, and many share their first 15 bytes.
type history struct {
	random *rand.Rand
	keys   []sequencer.Key
	end    uint64
}

const historyHashCount = 3000

func (h *history) pickHash() sequencer.KeyHash {
	number := h.random.Uint64N(historyHashCount)
	if number < 256 {
		return sequencer.KeyHash{0: 0x80, 15: byte(number)}
	}
	return makeHash(number)
}

// appendSegment adds from no key to several partitions. A second passes with each offset.
func (h *history) appendSegment() (offsets Range, keys []sequencer.Key) {
	offsets.Start = h.end
	for range []int{0, 1, h.random.IntN(40), blockKeyCount, h.random.IntN(600)}[h.random.IntN(5)] {
		keys = append(keys, sequencer.Key{
			Hash: h.pickHash(), PayloadHash: h.random.Uint64(), Offset: h.end, TimeSeconds: uint32(h.end), HasCreationTime: h.end > 300,
		})
		h.end += 1 + h.random.Uint64N(2)
	}
	h.end = max(h.end, offsets.Start+1)
	h.keys = append(h.keys, keys...)
	return Range{offsets.Start, h.end}, keys
}

// requireAnswers compares the result of a Lookup of hashes with a map of the keys in searched.
func (h *history) requireAnswers(t testing.TB, searched Range, hashes []sequencer.KeyHash, actual []sequencer.Key) {
	expected := map[sequencer.KeyHash]sequencer.Key{}
	for _, hash := range hashes {
		expected[hash] = sequencer.Key{}
	}
	for _, key := range h.keys {
		if _, isRequested := expected[key.Hash]; isRequested && searched.containsOffset(key.Offset) {
			expected[key.Hash] = key
		}
	}
	require.Len(t, actual, len(hashes))
	for index, hash := range hashes {
		if actual[index] != expected[hash] {
			t.Fatalf("searched=%v hash=%x: actual=%+v expected=%+v", searched, hash, actual[index], expected[hash])
		}
	}
}

// requireAllKeys looks up every hash that the log has ever had.
func (h *history) requireAllKeys(t testing.TB, s *Set, required Range) {
	hashes := listHashes(h.keys)
	actual, searchedEnd, err := s.Lookup(t.Context(), required, hashes)
	require.NoError(t, err)
	require.GreaterOrEqual(t, searchedEnd, required.End)
	h.requireAnswers(t, Range{required.Start, searchedEnd}, hashes, actual)
}

// copyFrom returns the argument of ImportFile that copies source.
func copyFrom(source io.Reader) func(io.Writer) error {
	return func(output io.Writer) error {
		_, err := io.Copy(output, source)
		return err
	}
}
