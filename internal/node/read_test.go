package node

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

func TestReadFromFutureTimeReturnsNoConcurrentAppend(t *testing.T) {
	c := startTestCluster(t)
	n := c.nodes[c.appendRecords(0, 1, 10)]
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer cancel()
	for range 4 {
		writers.Go(func() {
			for ctx.Err() == nil {
				_, _ = n.Append(ctx, Append{Log: testLog, Records: []*weirv1.Record{createRecord(0, 10)}})
			}
		})
	}
	startTime := time.Now().Add(time.Hour).UnixNano()
	for range 100 {
		result := c.read(ReadRequest{FromTime: &startTime})
		require.Zero(t, len(result.Records))
		require.Equal(t, result.EndOffset, result.NextOffset)
	}
}
