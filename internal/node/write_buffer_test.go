package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/flow"
)

func TestWriteBufferDoesNotBorrowWhatPressureTookFromTheCache(t *testing.T) {
	limits := flow.NewLimits(flow.DefaultMemoryBytes)
	n := &Node{config: Config{MemoryLimit: flow.DefaultMemoryBytes}, pool: flow.NewPool(limits)}
	fullLimitBytes := n.computeWriteBufferLimit(limits.EntryCacheBytes*7/8, 100)
	for percent := int64(minCachePercent); percent < 100; percent++ {
		require.Less(t, n.computeWriteBufferLimit(limits.EntryCacheBytes*7/8*percent/100, percent), fullLimitBytes, "percent=%d", percent)
	}
}
