package store

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// BenchmarkLookupKey looks up keys that each have 10 of 500,000 records of 1 KiB, with and without the page cache.
func BenchmarkLookupKey(b *testing.B) {
	const keyCount, recordsPerKey, warmKeyCount = 50_000, 10, 500
	path := b.TempDir()
	directory, err := OpenDirectory(Options{FS: vfs.OS, Path: path})
	require.NoError(b, err)
	s, err := directory.Open(testName, Extent{})
	require.NoError(b, err)
	defer s.Close()
	var end Position
	for end.Offset < keyCount*recordsPerKey {
		encoded := record.Append(nil, record.Record{
			Key: getTestKey(int(end.Offset % keyCount)), Value: make([]byte, 1024),
		})
		frames, _ := AppendFrame(nil, end, Batch{RecordCount: 1, Records: encoded})
		end, err = s.Write(Chunk{Start: end, Frames: frames})
		require.NoError(b, err)
	}
	syncStore(b, s)
	lookUpKey := func(b *testing.B, keyNumber, recordCount int) {
		query := Query{Until: math.MaxUint64, MaxRecords: recordCount, MaxBytes: 1 << 20}
		records, err := s.LookupKey(getTestKey(keyNumber), query, end)
		require.NoError(b, err)
		require.Len(b, records, recordCount)
	}
	for _, recordCount := range []int{1, recordsPerKey} {
		b.Run(fmt.Sprint("cold/", recordCount), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				dropCachedPages(b, path)
				b.StartTimer()
				lookUpKey(b, rand.IntN(keyCount), recordCount)
			}
		})
		b.Run(fmt.Sprint("warm/", recordCount), func(b *testing.B) {
			for keyNumber := range warmKeyCount {
				lookUpKey(b, keyNumber, recordCount)
			}
			for b.Loop() {
				lookUpKey(b, rand.IntN(warmKeyCount), recordCount)
			}
		})
	}
}

func dropCachedPages(b *testing.B, directory string) {
	entries, err := os.ReadDir(directory)
	require.NoError(b, err)
	for _, entry := range entries {
		opened, err := os.Open(filepath.Join(directory, entry.Name()))
		require.NoError(b, err)
		require.NoError(b, unix.Fadvise(int(opened.Fd()), 0, 0, unix.FADV_DONTNEED))
		require.NoError(b, opened.Close())
	}
}
