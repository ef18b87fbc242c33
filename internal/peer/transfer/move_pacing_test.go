package transfer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/saltmarsh/weir/internal/storage/store"
)

func TestPacedMoveGainsOnFasterWriters(t *testing.T) {
	const gapBytes, bytesPerSecond = 20 << 20, 1 << 20
	for _, writeRate := range []float64{0, 30 * bytesPerSecond} {
		synctest.Test(t, func(t *testing.T) {
			pacer := MovePacer{limiter: rate.NewLimiter(rate.Inf, MinChunkBytes)}
			chunk := store.Chunk{Frames: make([]byte, ChunkBytes), SourceEnd: gapBytes}
			startTime := time.Now()
			for position := uint64(0); position < chunk.SourceEnd; position += ChunkBytes {
				time.Sleep(time.Until(pacer.nextChunkTime))
				chunk.SourceEnd = gapBytes + uint64(writeRate*time.Since(startTime).Seconds())
				pacer.RecordChunk(len(chunk.Frames), chunk.SourceEnd, bytesPerSecond)
			}
			require.InEpsilon(t, gapBytes/bytesPerSecond, time.Since(startTime).Seconds(), 0.05)
		})
	}
}
