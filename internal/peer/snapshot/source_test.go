package snapshot

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/iosched"
)

func TestChunkSize(t *testing.T) {
	for name, test := range map[string]struct {
		receivedBytes, remainingBytes uint64
		receiverBytes                 uint32
		isCommitting                  bool
		expectedBytes                 int
	}{
		"small transfer":              {0, 20 << 20, largeChunkBytes, false, minChunkBytes},
		"large transfer":              {0, 20 << 30, largeChunkBytes, false, largeChunkBytes},
		"end of a large transfer":     {20 << 30, 1 << 20, largeChunkBytes, false, largeChunkBytes},
		"receiver with small buffers": {0, 20 << 30, chunkBytes, false, chunkBytes},
		"source that yields":          {0, 20 << 30, largeChunkBytes, true, 256 << 10},
	} {
		synctest.Test(t, func(t *testing.T) {
			scheduler := iosched.New()
			if test.isCommitting {
				require.NoError(t, scheduler.RunCommit(1, func() error { return nil }, func() error {
					time.Sleep(50 * time.Millisecond)
					return nil
				}))
			}
			pull := servedPull{
				request: pullRequest{ReceivedBytes: test.receivedBytes, MaxChunkBytes: test.receiverBytes},
				pipeline: &pipeline{
					manager: &Manager{config: Config{Scheduler: scheduler}}, maxChunkBytes: largeChunkBytes,
				},
			}
			require.Equal(t, test.expectedBytes, pull.computeChunkBytes(test.remainingBytes), name)
		})
	}
}
