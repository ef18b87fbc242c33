package wal

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

func readFiles(t testing.TB, fileSystem vfs.FS) map[string][]byte {
	names, err := fileSystem.List(testDirectory)
	require.NoError(t, err)
	files := map[string][]byte{}
	for _, name := range names {
		path := filepath.Join(testDirectory, name)
		files[path], err = vfs.ReadFile(fileSystem, path)
		require.NoError(t, err)
	}
	return files
}

func overwriteBytes(t testing.TB, fileSystem vfs.FS, path string, offset int, data []byte) {
	file, err := fileSystem.Open(path, vfs.ReadWrite)
	require.NoError(t, err)
	_, err = file.WriteAt(data, int64(offset))
	require.NoError(t, errors.Join(err, file.Close()))
}

// createKilledWAL returns the files of a process that was killed while idle.
func createKilledWAL(t *testing.T, batchCount int) (killed *vfs.MemFS, expected model) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewMemFS()
		w, _ := openWAL(t, newTestOptions(fileSystem))
		expected = writeRandomBatches(t, w, newModel(), rand.New(rand.NewPCG(3, 3)), batchCount)
		time.Sleep(time.Second)
		killed = fileSystem.CrashClone(nil)
	})
	return killed, expected
}

// isCorruptionReported opens a damaged WAL, which must either report ErrCorrupt or have lost nothing.
func isCorruptionReported(t *testing.T, fileSystem vfs.FS, expected model) bool {
	w, recovered, err := Open(newTestOptions(fileSystem))
	if err != nil {
		require.ErrorIs(t, err, ErrCorrupt)
		return true
	}
	require.NoError(t, errors.Join(expected.compareRecovered(recovered), expected.compareEntries(w), w.Close()))
	return false
}

// The test damages every block of every file in turn: a bit in the frame header's position, a bit in the
// payload's position, a bit anywhere, and a zeroed sector.
func TestDamageIsNeverMistakenForTornTail(t *testing.T) {
	// The counts cover one segment, several segments and recycled segments.
	for _, batchCount := range []int{1, 4, 9, 14, 60} {
		killed, expected := createKilledWAL(t, batchCount)
		damageEveryBlock(t, killed, expected)
	}
}

func damageEveryBlock(t *testing.T, killed *vfs.MemFS, expected model) {
	random := rand.New(rand.NewPCG(4, 4))
	files := readFiles(t, killed)
	reportedCount := 0
	for _, path := range slices.Sorted(maps.Keys(files)) {
		data := files[path]
		for block := 0; block < len(data); block += vfs.BlockBytes {
			for _, distance := range []int{
				random.IntN(frameHeaderBytes), frameHeaderBytes + random.IntN(60), random.IntN(vfs.BlockBytes), 0,
			} {
				offset := (block + distance) % len(data)
				damage := []byte{data[offset] ^ 1<<random.IntN(8)}
				if distance == 0 {
					damage = make([]byte, 512)
				}
				damaged := killed.CrashClone(nil)
				overwriteBytes(t, damaged, path, offset, damage)
				if isCorruptionReported(t, damaged, expected) {
					reportedCount++
				}
			}
		}
	}
	require.Positive(t, reportedCount)
}

func TestMissingFileIsCorruption(t *testing.T) {
	fileSystem := vfs.NewMemFS()
	w, _ := openWAL(t, newTestOptions(fileSystem))
	for index := uint64(1); index <= 3; index++ {
		require.NoError(t, w.Write(makeEntryBatch(1, index, 1, 16_000)))
	}
	require.NoError(t, w.Close())
	for _, path := range []string{
		w.index.segments[0].path, w.index.segments[1].path, filepath.Join(testDirectory, metadataFileName),
	} {
		damaged := fileSystem.CrashClone(nil)
		require.NoError(t, damaged.Remove(path))
		_, _, err := Open(newTestOptions(damaged))
		require.ErrorIs(t, err, ErrCorrupt, path)
	}
}

// zeroEntrySector damages the payload of an entry from makeEntries.
func zeroEntrySector(t *testing.T, fileSystem vfs.FS, index byte) {
	for path, data := range readFiles(t, fileSystem) {
		if offset := bytes.Index(data, bytes.Repeat([]byte{index}, 1024)); offset >= 0 {
			overwriteBytes(t, fileSystem, path, offset+512, make([]byte, 512))
		}
	}
}

// The larger entry starts a new segment.
func TestTornTailIsReplacedByVoteFloor(t *testing.T) {
	for _, sizeBytes := range []int{10_000, 28_000} {
		fileSystem := vfs.NewMemFS()
		w, _ := openWAL(t, newTestOptions(fileSystem))
		require.NoError(t, w.Write(makeEntryBatch(1, 1, 1, 2000)))
		clones := make(chan *vfs.MemFS, 1)
		w.Submit(makeEntryBatch(1, 2, 1, sizeBytes), func(error) { clones <- fileSystem.CrashClone(nil) })
		torn := <-clones
		zeroEntrySector(t, torn, 2)

		alsoCorrupt := torn.CrashClone(nil)
		zeroEntrySector(t, alsoCorrupt, 1)
		_, _, err := Open(newTestOptions(alsoCorrupt))
		require.ErrorIs(t, err, ErrCorrupt)

		w, recovered := openWAL(t, newTestOptions(torn))
		require.True(t, recovered.HasTornTail)
		require.Len(t, recovered.Logs[1].Entries, 1)
		require.Equal(t, VoteFloor{Term: 1, Index: 2}, recovered.Logs[1].VoteFloor)
		require.EqualValues(t, 2, w.DurablePosition())
		w.Submit(makeEntryBatch(1, 2, 1, 2*testSegmentBytes), func(error) { clones <- torn.CrashClone(nil) })
		_, recovered = openWAL(t, newTestOptions(<-clones))
		require.Len(t, recovered.Logs[1].Entries, 2)
	}
}

func TestReadOfDamagedRecordIsFatal(t *testing.T) {
	fileSystem := vfs.NewMemFS()
	options := newTestOptions(fileSystem)
	fatal := make(chan error, 1)
	options.OnFatal = func(err error) { fatal <- err }
	w, _ := openWAL(t, options)
	require.NoError(t, w.Write(makeEntryBatch(1, 1, 1, 1000)))
	overwriteBytes(t, fileSystem, formatSegmentPath(testDirectory, 1), vfs.BlockBytes+500, []byte{0})
	_, err := w.ReadEntries(1, 1, 2, 1)
	require.ErrorIs(t, err, ErrCorrupt)
	require.ErrorIs(t, <-fatal, ErrCorrupt)
}

func TestUnknownVersionIsRefused(t *testing.T) {
	killed, _ := createKilledWAL(t, 1)
	metadata := encodeMetadata(1)[:metadataBytes-8]
	metadata[len(metadataMagic)]++
	metadata = littleEndian.AppendUint64(metadata, xxh3.Hash(metadata))
	require.NoError(t, vfs.WriteFileAtomic(killed, filepath.Join(testDirectory, metadataFileName), metadata))
	_, _, err := Open(newTestOptions(killed))
	require.ErrorIs(t, err, ErrVersion)
}

// FuzzRecovery stores arbitrary records under valid checksums, which a fuzzer could not guess, and then
// overwrites arbitrary bytes. Open must succeed or report corruption, and what it returns must be readable.
func FuzzRecovery(f *testing.F) {
	random := rand.New(rand.NewPCG(5, 5))
	current := newModel()
	var payload []byte
	for range 6 {
		var batch *Batch
		batch, current = current.generateBatch(random)
		for i := range batch.records {
			payload = batch.records[i].appendTo(payload, address{})
		}
		f.Add(bytes.Clone(payload), uint16(len(payload)), []byte{})
		f.Add(bytes.Clone(payload), uint16(len(payload)/2), []byte{1})
	}
	f.Fuzz(func(t *testing.T, payload []byte, damageOffset uint16, damage []byte) {
		data := append(make([]byte, frameHeaderBytes), payload...)
		for offset := frameHeaderBytes; offset+recordHeaderBytes <= len(data); {
			sizeBytes := int(littleEndian.Uint32(data[offset+4:]))
			if sizeBytes < recordHeaderBytes || offset+sizeBytes > len(data) {
				break
			}
			littleEndian.PutUint32(data[offset:], computeRecordChecksum(data[offset:offset+sizeBytes], address{1, uint32(offset)}))
			offset += sizeBytes
		}
		header := frameHeader{
			address: address{sequence: 1}, oldestSequence: 1, trailerBytes: vfs.BlockBytes,
			payloadBytes: uint32(len(payload)), payloadChecksum: xxh3.Hash(data[frameHeaderBytes:]),
		}
		header.encode(data, 1)
		data = resizeToBlocks(data)
		copy(data[int(damageOffset)%len(data):], damage)

		fileSystem := vfs.NewMemFS()
		require.NoError(t, errors.Join(
			fileSystem.MkdirAll(testDirectory),
			vfs.WriteFileAtomic(fileSystem, filepath.Join(testDirectory, metadataFileName), encodeMetadata(1)),
			vfs.WriteFileAtomic(fileSystem, formatSegmentPath(testDirectory, 1), data)))
		w, recovered, err := Open(newTestOptions(fileSystem))
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
			return
		}
		for log, state := range recovered.Logs {
			for _, expected := range state.Entries {
				entries, err := w.ReadEntries(log, expected.Index, expected.Index+1, 0)
				require.NoError(t, err)
				require.Equal(t, expected.Term, entries[0].Term)
				require.Len(t, entries[0].Data, int(expected.Size))
			}
		}
		require.NoError(t, w.Close())
	})
}

func resizeToBlocks(data []byte) []byte {
	return append(data, make([]byte, vfs.AlignUp(int64(len(data)))-int64(len(data)))...)
}
