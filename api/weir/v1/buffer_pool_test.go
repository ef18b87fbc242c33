package weirv1

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSizeClassesAreConsecutiveAndTight(t *testing.T) {
	var pool bufferPool
	length := 0
	for expectedIndex := range len(pool.classes) {
		index, capacity := findSizeClass(length)
		require.Equal(t, expectedIndex, index)
		require.GreaterOrEqual(t, capacity, length)
		require.LessOrEqual(t, capacity, max(length*5/4, 1<<minPoolExponent))
		lastIndex, lastCapacity := findSizeClass(capacity)
		require.Equal(t, []int{index, capacity}, []int{lastIndex, lastCapacity})
		length = capacity + 1
	}
	require.Equal(t, 1<<maxPoolExponent+1, length)
	for _, length := range []int{0, 1, 3000, length} {
		buffer := pool.Get(length)
		require.Len(t, *buffer, length)
		pool.Put(buffer)
	}
}
