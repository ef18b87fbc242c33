package store

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// TestImportAtAnyAlignment mixes large and small imports with buffered writes, across segments and failed writes.
// MemFS rejects direct I/O that is not aligned.
func TestImportAtAnyAlignment(t *testing.T) {
	const frameCount = 6000
	fs := vfs.NewMemFS()
	m := newModel(1, frameCount)
	random := rand.New(rand.NewPCG(1, 2))
	openLargeStore := func(fs vfs.FS, extent Extent) *Store {
		directory, err := OpenDirectory(Options{
			FS: fs, Path: testPath, SegmentBytes: 3 * minInPlaceBytes, BlockBytes: 4096, BufferBytes: 1 << 20,
		})
		require.NoError(t, err)
		t.Cleanup(directory.Close)
		s, err := directory.Open(testName, extent)
		require.NoError(t, err)
		return s
	}
	s := openLargeStore(fs, Extent{})
	// A write fails when remainingWrites reaches zero.
	var remainingWrites atomic.Int64
	fs.SetHook(func(operation vfs.Operation, _ string) error {
		if operation == vfs.OpWrite && remainingWrites.Add(-1) == 0 {
			return vfs.ErrNoSpace
		}
		return nil
	})
	for low := 0; low < frameCount; {
		high := min(low+1+random.IntN(1000), frameCount)
		if random.IntN(6) == 0 {
			high = min(low+3, frameCount)
			m.writeFrames(t, s, low, high)
		}
		chunk := m.getChunk(low, high)
		buffer := vfs.NewAlignedBuffer(len(chunk.Frames) + 2*vfs.BlockBytes)
		chunk.Frames = append(buffer[random.IntN(vfs.BlockBytes):][:0], chunk.Frames...)
		if random.IntN(6) == 0 {
			chunk.Frames = chunk.Frames[:len(chunk.Frames):len(chunk.Frames)]
		}
		remainingWrites.Store(random.Int64N(12) - 8)
		err := s.Import(chunk, m.positions[high])
		remainingWrites.Store(0)
		if err != nil {
			require.ErrorIs(t, err, vfs.ErrNoSpace)
			continue
		}
		require.Equal(t, m.positions[high], s.Extent().End)
		low = high
	}
	fs.SetHook(nil)
	m.requireReads(t, s, s.Extent())
	syncStore(t, s)
	s = openLargeStore(fs.CrashClone(nil), Extent{})
	require.Equal(t, m.getEnd(), s.Extent().End)
	m.requireReads(t, s, s.Extent())
}

func TestLargeImportWritesWithoutBuffering(t *testing.T) {
	fs := vfs.NewMemFS()
	m := newUnsealedModel(1, 1000)
	_, s := openStore(t, fs, Extent{})
	fs.SetHook(func(vfs.Operation, string) error {
		require.Zero(t, s.BufferedBytes())
		return nil
	})
	frames := append(vfs.NewAlignedBuffer(len(m.stream) + vfs.BlockBytes)[:0], m.stream...)
	require.NoError(t, s.Import(Chunk{Frames: frames}, m.getEnd()))
	s.getActive().salt.toggleMasks(frames, 0)
	require.Equal(t, m.stream, frames, "the frames were moved")
}
