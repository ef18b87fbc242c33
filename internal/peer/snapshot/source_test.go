package snapshot

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

func TestChunkSize(t *testing.T) {
	for name, test := range map[string]struct {
		receivedBytes, remainingBytes uint64
		receiverBytes                 uint32
		budgetRate                    rate.Limit
		expectedBytes                 int
	}{
		"small transfer":              {0, 20 << 20, largeChunkBytes, defaultMaxBytesPerSecond, minChunkBytes},
		"large transfer":              {0, 20 << 30, largeChunkBytes, defaultMaxBytesPerSecond, largeChunkBytes},
		"end of a large transfer":     {20 << 30, 1 << 20, largeChunkBytes, defaultMaxBytesPerSecond, largeChunkBytes},
		"receiver with small buffers": {0, 20 << 30, chunkBytes, defaultMaxBytesPerSecond, chunkBytes},
		"source that yields":          {0, 20 << 30, largeChunkBytes, initialBytesPerSecond, chunkBytes},
	} {
		pull := servedPull{
			manager:  &Manager{sendBudget: &budget{limiter: rate.NewLimiter(test.budgetRate, budgetBurstBytes)}},
			request:  pullRequest{ReceivedBytes: test.receivedBytes, MaxChunkBytes: test.receiverBytes},
			pipeline: &pipeline{maxChunkBytes: largeChunkBytes},
		}
		require.Equal(t, test.expectedBytes, pull.computeChunkBytes(test.remainingBytes), name)
	}
}
