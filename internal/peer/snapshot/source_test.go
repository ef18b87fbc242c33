package snapshot

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/peer/transfer"
)

func TestChunkSize(t *testing.T) {
	for name, test := range map[string]struct {
		receivedBytes, remainingBytes uint64
		receiverBytes                 uint32
		sourceBytes                   int
		expectedBytes                 int
	}{
		"small transfer":              {0, 20 << 20, transfer.LargeChunkBytes, transfer.LargeChunkBytes, transfer.MinChunkBytes},
		"large transfer":              {0, 20 << 30, transfer.LargeChunkBytes, transfer.LargeChunkBytes, transfer.LargeChunkBytes},
		"end of a large transfer":     {20 << 30, 1 << 20, transfer.LargeChunkBytes, transfer.LargeChunkBytes, transfer.LargeChunkBytes},
		"receiver with small buffers": {0, 20 << 30, transfer.ChunkBytes, transfer.LargeChunkBytes, transfer.ChunkBytes},
		"source that yields":          {0, 20 << 30, transfer.LargeChunkBytes, 256 << 10, 256 << 10},
	} {
		pull := servedPull{
			request: transfer.PullRequest{ReceivedBytes: test.receivedBytes, MaxChunkBytes: test.receiverBytes},
		}
		require.Equal(t, test.expectedBytes, pull.computeChunkBytes(test.remainingBytes, test.sourceBytes), name)
	}
}
