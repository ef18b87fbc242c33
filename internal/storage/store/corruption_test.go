package store

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

const damageFrameCount = 55

func createSyncedStore(t testing.TB) (*vfs.MemFS, *model) {
	fs := vfs.NewMemFS()
	m := newModel(1, damageFrameCount)
	_, s := openStore(t, fs, Extent{})
	m.writeFrames(t, s, 0, damageFrameCount)
	syncStore(t, s)
	s.Close()
	require.NoError(t, fs.SyncAll(testPath))
	return fs, m
}

// checkDamage opens a store whose file fileName was changed. No read may return a wrong result, damage to an
// index must go unnoticed, and Repair must restore everything.
func checkDamage(t *testing.T, fs *vfs.MemFS, m *model, fileName string) (repairCount int) {
	t.Helper()
	extent := Extent{End: m.getEnd()}
	_, s := openStore(t, fs, extent)
	m.checkReads(t, s, extent, func(err error) {
		require.ErrorIs(t, err, ErrCorrupt)
		require.Equal(t, dataSuffix, filepath.Ext(fileName), "error: %v", err)
	})
	syncStore(t, s)
	// The larger buffer selects direct reads.
	for from, size := extent.Start, 700; from != extent.End; size ^= 4 * vfs.BlockBytes {
		var err error
		from, err = s.Verify(from, extent.End, make([]byte, size))
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
			_, err = s.Repair(Chunk{Start: from, Frames: m.stream[from.Byte:]}, extent.End)
			require.NoError(t, err)
			repairCount++
			require.Less(t, repairCount, 5)
		}
	}
	syncStore(t, s)
	_, s = openStore(t, fs.CrashClone(nil), extent)
	m.requireReads(t, s, extent)
	return repairCount
}

// measureFrames returns the length of data, the content of a segment file, without its padding.
func measureFrames(fileName string, data []byte) int {
	_, name, _, _ := parseFileName(fileName)
	end, _, _ := visitFrames(slices.Clone(data), name.start, name.salt, math.MaxUint64, nil)
	return int(end.Byte - name.start.Byte)
}

func TestBitFlipIsNeverServed(t *testing.T) {
	original, m := createSyncedStore(t)
	random := rand.New(rand.NewPCG(1, 2))
	for _, fileName := range listFiles(t, original) {
		path := filepath.Join(testPath, fileName)
		data, err := vfs.ReadFile(original, path)
		require.NoError(t, err)
		for i := 0; i < len(data); i += 1 + random.IntN(160) {
			fs := original.CrashClone(nil)
			damaged := slices.Clone(data)
			damaged[i] ^= 1 << random.IntN(8)
			require.NoError(t, vfs.WriteFileAtomic(fs, path, damaged))
			repairCount := checkDamage(t, fs, m, fileName)
			isInFrame := filepath.Ext(fileName) == dataSuffix && i < measureFrames(fileName, data)
			require.Equal(t, isInFrame, repairCount == 1, "file=%s byte=%d", fileName, i)
		}
	}
}

func TestUnreadableBlockIsRepaired(t *testing.T) {
	original, m := createSyncedStore(t)
	for _, fileName := range listFiles(t, original) {
		path := filepath.Join(testPath, fileName)
		info, err := original.Stat(path)
		require.NoError(t, err)
		for offset := int64(0); offset < info.Size; offset += vfs.BlockBytes {
			fs := original.CrashClone(nil)
			require.NoError(t, fs.SetUnreadable(path, offset, 1))
			repairCount := checkDamage(t, fs, m, fileName)
			require.Equal(t, filepath.Ext(fileName) == dataSuffix, repairCount == 1,
				"file=%s offset=%d", fileName, offset)
			if filepath.Ext(fileName) != blocksSuffix {
				_, err = vfs.ReadFile(fs, path)
				require.NoError(t, err)
			}
		}
	}
}

func TestMissingOrShortFileIsRepaired(t *testing.T) {
	original, m := createSyncedStore(t)
	for _, fileName := range listFiles(t, original) {
		path := filepath.Join(testPath, fileName)
		fs := original.CrashClone(nil)
		require.NoError(t, fs.Remove(path))
		checkDamage(t, fs, m, fileName)

		fs = original.CrashClone(nil)
		data, err := vfs.ReadFile(fs, path)
		require.NoError(t, err)
		require.NoError(t, vfs.WriteFileAtomic(fs, path, data[:len(data)/2]))
		checkDamage(t, fs, m, fileName)
	}
}

func TestWriteDoesNotUndoRepairOfLastBlock(t *testing.T) {
	fs := vfs.NewMemFS()
	m := newModel(1, 9)
	_, s := openStore(t, fs, Extent{})
	m.writeFrames(t, s, 0, 3)
	syncStore(t, s)
	require.NoError(t, s.getActive().data.writeAt([]byte("damage"), 10))
	_, s = openStore(t, fs, s.Extent())
	m.writeFrames(t, s, 3, 6)
	syncStore(t, s)
	_, err := s.Repair(m.getChunk(0, 1), s.Extent().End)
	require.NoError(t, err)
	m.writeFrames(t, s, 6, 9)
	syncStore(t, s)
	m.requireReads(t, s, s.Extent())
}

func TestOpenRefusesFilesOfAnotherHistory(t *testing.T) {
	fs := vfs.NewMemFS()
	directory, s := openStore(t, fs, Extent{})
	newModel(1, 6).writeFrames(t, s, 0, 6)
	require.NoError(t, s.Flush())
	s.Close()
	_, err := directory.Open(testName, Extent{End: newModel(2, 1).getEnd()})
	require.ErrorIs(t, err, ErrDiverged)
}

func TestFrameOfAnotherHistoryBreaksTheChain(t *testing.T) {
	m := newModel(1, 2)
	chunk := m.getChunk(1, 2)
	chunk.Start.Hash++
	_, err := chunk.Verify()
	require.ErrorIs(t, err, ErrCorrupt)
}

// TestFrameEncodingIsStable guards the running hash, which replicas of different releases must agree on.
func TestFrameEncodingIsStable(t *testing.T) {
	start := Position{Byte: 1, Offset: 2, Timestamp: 3, Hash: 4}
	_, end := AppendFrame(nil, start, Batch{
		Timestamp: 5, RecordCount: 1, Records: []byte{1, 'k', 1, 'v', 0}, Annotation: []byte{6},
	})
	require.Equal(t, Position{Byte: 49, Offset: 3, Timestamp: 5, Hash: 0xef2720c209feadb1}, end)
}

func TestUnknownFrameVersion(t *testing.T) {
	for fieldIndex, value := range map[int]byte{40: formatVersion + 1, 41: byte(kindCompressedRecords + 1)} {
		frames, _ := AppendRecordsFrame(nil, Position{}, Batch{RecordCount: 1}, Progress{})
		frames[fieldIndex] = value
		binary.LittleEndian.PutUint64(frames, xxh3.Hash(frames[8:]))
		_, err := Chunk{Frames: frames}.Verify()
		require.ErrorIs(t, err, ErrVersion)
	}
}

// FuzzStoreFile replaces one file of a store with arbitrary bytes.
func FuzzStoreFile(f *testing.F) {
	original, m := createSyncedStore(f)
	fileNames := listFiles(f, original)
	for i, fileName := range fileNames {
		data, err := vfs.ReadFile(original, filepath.Join(testPath, fileName))
		require.NoError(f, err)
		f.Add(uint8(i), data)
	}
	f.Fuzz(func(t *testing.T, fileNumber uint8, data []byte) {
		fs := original.CrashClone(nil)
		fileName := fileNames[int(fileNumber)%len(fileNames)]
		require.NoError(t, vfs.WriteFileAtomic(fs, filepath.Join(testPath, fileName), data))
		checkDamage(t, fs, m, fileName)
	})
}

// FuzzFrame gives the input a valid checksum, so that it reaches the code behind that check.
func FuzzFrame(f *testing.F) {
	f.Add(newModel(1, 1).stream)
	f.Fuzz(func(t *testing.T, data []byte) {
		data = slices.Clone(data)
		if len(data) >= 8 {
			binary.LittleEndian.PutUint64(data, xxh3.Hash(data[8:]))
		}
		_, s := openStore(t, vfs.NewMemFS(), Extent{})
		end, err := s.Write(Chunk{Frames: data})
		if err != nil {
			require.Equal(t, Extent{}, s.Extent())
			return
		}
		query := Query{Until: end.Offset, MaxRecords: 100, MaxBytes: 1 << 20}
		if _, err := s.Read(query, end); err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
		}
		if _, err := s.LookupKey(getTestKey(1), query, end); err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
		}
	})
}

// FuzzIndexBlock also gives the input a valid checksum.
func FuzzIndexBlock(f *testing.F) {
	var x index
	x.addFrame(0, 1, Position{}, newModel(1, 1).stream)
	block := appendBlock(nil, &x)
	f.Add(block[:len(block)-checksumSize])
	f.Fuzz(func(t *testing.T, body []byte) {
		block := binary.LittleEndian.AppendUint64(slices.Clone(body), xxh3.Hash(body))
		var decoded index
		if size := decoded.addBlock(block, 1<<40); size > 0 {
			require.Equal(t, block[:size], appendBlock(nil, &decoded))
			if _, err := decodeAnnotations(decoded.annotations, 0, 1<<40); err != nil {
				require.ErrorIs(t, err, ErrCorrupt)
			}
		}
	})
}

func TestRepairFromADivergedReplicaKeepsTheIntactFrames(t *testing.T) {
	const sharedCount, frameCount = 3, 9
	own := newModel(1, frameCount)
	other := newModel(1, sharedCount)
	other.extend(2, 2*frameCount)
	for damagedIndex := range sharedCount + 1 {
		fs := vfs.NewMemFS()
		_, s := openStore(t, fs, Extent{})
		own.writeFrames(t, s, 0, frameCount)
		syncStore(t, s)
		require.NoError(t, fs.FlipBit(s.getActive().data.path, int64(own.positions[damagedIndex].Byte+10)))
		_, err := s.Repair(other.getChunk(damagedIndex, 2*frameCount), own.getEnd())
		if damagedIndex == sharedCount {
			require.ErrorIs(t, err, ErrDiverged)
			_, err = s.Repair(own.getChunk(damagedIndex, damagedIndex+1), own.getEnd())
		}
		require.NoError(t, err)
		own.requireReads(t, s, s.Extent())
	}
}

func TestRepairRefusesAChunkThatReachesNoIntactFrame(t *testing.T) {
	const sharedCount, frameCount = 3, 9
	own := newModel(1, frameCount)
	other := newModel(1, sharedCount)
	other.extend(2, frameCount)
	fs := vfs.NewMemFS()
	_, s := openStore(t, fs, Extent{})
	own.writeFrames(t, s, 0, frameCount)
	syncStore(t, s)
	require.NoError(t, fs.FlipBit(s.getActive().data.path, int64(own.positions[sharedCount].Byte+10)))
	_, err := s.Repair(other.getChunk(sharedCount, sharedCount+1), own.getEnd())
	require.ErrorIs(t, err, ErrUnconnected)
	own.checkReads(t, s, s.Extent(), func(err error) { require.ErrorIs(t, err, ErrCorrupt) })
}
