package forward

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/ids"
)

const testLogID ids.LogID = 2

func TestProducerPoolIsBounded(t *testing.T) {
	var pool producerPool
	pooled, first := pool.acquire(testLogID)
	for range maxProducersPerLog - 1 {
		_, other := pool.acquire(testLogID)
		require.NotEqual(t, first.Id, other.Id)
	}
	_, excess := pool.acquire(testLogID)
	require.Nil(t, excess)
	pool.release(pooled, nil)
	_, reused := pool.acquire(testLogID)
	require.Equal(t, first.Id, reused.Id)
	require.Greater(t, reused.Epoch, first.Epoch)
}
