package envelope_test

import (
	"context"
	"io"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/storage/objectstore"
	"github.com/saltmarsh/weir/internal/storage/objectstore/envelope"
	"github.com/saltmarsh/weir/internal/storage/objectstore/storetest"
)

const requestDelay = 50 * time.Millisecond

// delayedStore adds requestDelay to each Get.
type delayedStore struct {
	objectstore.Store
	activeCount atomic.Int64
}

func (s *delayedStore) Get(ctx context.Context, name string, offset, lengthBytes int64) ([]byte, objectstore.Info, error) {
	s.activeCount.Add(1)
	defer s.activeCount.Add(-1)
	select {
	case <-time.After(requestDelay):
	case <-ctx.Done():
	}
	return s.Store.Get(ctx, name, offset, lengthBytes)
}

func TestReadAheadOverlapsRequestsAndIsBounded(t *testing.T) {
	const chunkCount, chunkBytes, readAheadCount = 100, 3 * blockBytes, 4
	options := newOptions(t, firstKey)
	options.ReadAheadCount = readAheadCount
	innerStore, _ := newStore(t, encodeObject(t, objectName, generateMixedContent(chunkCount*chunkBytes), options))
	synctest.Test(t, func(t *testing.T) {
		store := &delayedStore{Store: innerStore}
		object, err := envelope.Open(t.Context(), store, objectName, options)
		require.NoError(t, err)
		reader, err := object.NewReader(t.Context(), 0, object.Size())
		require.NoError(t, err)
		startTime := time.Now()
		_, err = io.CopyN(io.Discard, reader, 50*chunkBytes)
		require.NoError(t, err)
		require.LessOrEqual(t, time.Since(startTime), (50/readAheadCount)*requestDelay)

		time.Sleep(time.Minute)
		require.EqualValues(t, 1+50+readAheadCount, store.Counts().GetRequests)

		_, err = io.CopyN(io.Discard, reader, 2*chunkBytes)
		require.NoError(t, err)
		synctest.Wait()
		require.EqualValues(t, 2, store.activeCount.Load())
		startTime = time.Now()
		require.NoError(t, reader.Close())
		require.Zero(t, store.activeCount.Load())
		require.Zero(t, time.Since(startTime))
		_, err = reader.Read(make([]byte, 1))
		require.ErrorContains(t, err, "closed")
	})
}

func measureLiveHeap() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestWriterMemoryDoesNotGrowWithTheContent(t *testing.T) {
	options := newOptions(t, firstKey)
	options.BlockBytes = 0
	writer, err := envelope.NewWriter(io.Discard, objectName, options)
	require.NoError(t, err)
	chunk := storetest.GenerateBytes(3, 1<<20)
	writeChunks := func(chunkCount int) {
		for range chunkCount {
			_, err := writer.Write(chunk)
			require.NoError(t, err)
		}
	}
	writeChunks(1)
	heapBytes := measureLiveHeap()
	writeChunks(16)
	require.Less(t, measureLiveHeap()-heapBytes, int64(2<<20))
	require.NoError(t, writer.Close())
}

// failingWriter fails one call, and accepts the others.
type failingWriter struct{ remainingCalls int }

func (w *failingWriter) Write(data []byte) (int, error) {
	w.remainingCalls--
	if w.remainingCalls == -1 {
		return 0, syscall.ENOSPC
	}
	return len(data), nil
}

func TestWriterErrorIsFinal(t *testing.T) {
	writer, err := envelope.NewWriter(&failingWriter{remainingCalls: 2}, objectName, newOptions(t, firstKey))
	require.NoError(t, err)
	for range 2 {
		_, err = writer.Write(make([]byte, 5*blockBytes))
		require.ErrorIs(t, err, syscall.ENOSPC)
	}
	require.ErrorIs(t, writer.Close(), syscall.ENOSPC)
}
