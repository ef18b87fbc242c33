package objectsource

// This file loads indexes and blocks through the cache, and starts those that a sequential reader will need.

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/store"
)

const (
	// expectedIndexBytes is the index of a full object of records of 1 KiB.
	expectedIndexBytes = 32 << 10
	// readerTimeout is how long a reader counts as sequential without a further read.
	readerTimeout = 10 * time.Second
	// maxReaders bounds the table of sequential readers.
	maxReaders = 1024
)

func (s stream) startIndexLoad(ctx context.Context, r bucket.Range) (*cacheEntry, error) {
	return s.cache.startLoad(ctx, getRangeKey(r, -1), expectedIndexBytes, func(ctx context.Context) (any, int, error) {
		x, err := s.Bucket.ReadBlockIndex(ctx, r)
		if err != nil {
			return nil, 0, err
		}
		return x, x.SizeBytes(), nil
	})
}

// getRangeKey includes the content offset, because a tail object has many ranges.
func getRangeKey(r bucket.Range, blockIndex int) cacheKey {
	return cacheKey{name: fmt.Sprint(r.Object, " ", r.ContentOffset), blockIndex: blockIndex}
}

func (s stream) loadIndex(ctx context.Context, r bucket.Range) (*bucket.BlockIndex, error) {
	entry, err := s.startIndexLoad(ctx, r)
	return waitForValue[*bucket.BlockIndex](ctx, entry, err)
}

func (s stream) startBlockLoad(ctx context.Context, x *bucket.BlockIndex, blockIndex int) (*cacheEntry, error) {
	extent := x.GetExtent(blockIndex)
	sizeBytes := int(extent.End.Byte - extent.Start.Byte)
	return s.cache.startLoad(ctx, getRangeKey(x.Range, blockIndex), sizeBytes, func(ctx context.Context) (any, int, error) {
		chunk, err := s.Bucket.ReadChunk(ctx, x.Range, extent.Start, extent.End.Byte)
		if err == nil && chunk.End != extent.End {
			err = fmt.Errorf("%w: a block of %s ends at %+v, expected %+v", store.ErrCorrupt, x.Object, chunk.End, extent.End)
		}
		return chunk, sizeBytes, err
	})
}

// loadBlock returns frames that the caller must not change. They end at s.EndByte if the block passes it.
func (s stream) loadBlock(ctx context.Context, x *bucket.BlockIndex, blockIndex int) (store.Chunk, error) {
	entry, err := s.startBlockLoad(ctx, x, blockIndex)
	chunk, err := waitForValue[store.Chunk](ctx, entry, err)
	if err == nil && chunk.End.Byte > s.EndByte {
		chunk = store.Chunk{Start: chunk.Start, Frames: chunk.Frames[:max(s.EndByte, chunk.Start.Byte)-chunk.Start.Byte]}
		err = chunk.VerifyAhead()
	}
	return chunk, err
}

// findBlock returns the index of the block of x that has t, or the number of blocks.
func findBlock(x *bucket.BlockIndex, t target) int {
	return sort.Search(len(x.Blocks), func(blockIndex int) bool { return t.isBefore(x.Blocks[blockIndex].End.Position) })
}

// loadBlockAt returns the block that has t.
func (s stream) loadBlockAt(ctx context.Context, t target) (chunk store.Chunk, err error) {
	err = s.useCopy(ctx, t, func(r bucket.Range, _ listing) error {
		x, err := s.loadIndex(ctx, r)
		if err == nil {
			chunk, err = s.loadBlock(ctx, x, findBlock(x, t))
		}
		return err
	})
	return chunk, err
}

// sequentialReader has read log since startByte, last from blocks, and has requested those before requestedByte.
type sequentialReader struct {
	log                      ids.LogID
	blocks                   store.Extent
	startByte, requestedByte uint64
	readTime                 time.Time
}

// readerTable divides the read-ahead among the sequential readers.
type readerTable struct {
	mutex   sync.Mutex
	readers []sequentialReader
}

// advanceReader records a read of blocks, and returns the stream bytes to request. A read continues another if it begins in or
// directly after its blocks, because a caller may use only a part of an answer. A reader gets four times what it has advanced, up
// to its part of limitBytes. So single reads request nothing.
func (t *readerTable) advanceReader(log ids.LogID, blocks store.Extent, limitBytes uint64) (low, high uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	reader := sequentialReader{log: log, startByte: blocks.Start.Byte}
	t.readers = slices.DeleteFunc(t.readers, func(other sequentialReader) bool {
		isContinued := other.log == log && other.blocks.Start.Byte <= blocks.Start.Byte && blocks.Start.Byte <= other.blocks.End.Byte
		if isContinued {
			reader = other
		}
		return isContinued || now.Sub(other.readTime) > readerTimeout
	})
	windowBytes := min(4*(blocks.Start.Byte-reader.startByte), limitBytes/uint64(len(t.readers)+1))
	low = max(reader.requestedByte, blocks.End.Byte)
	high = max(blocks.End.Byte+windowBytes, low)
	reader.blocks, reader.requestedByte, reader.readTime = blocks, high, now
	if len(t.readers) < maxReaders {
		t.readers = append(t.readers, reader)
	}
	return low, high
}

// readAhead follows a read of blocks. It does not block, and a later read repeats what fails.
func (s stream) readAhead(blocks store.Extent) {
	low, high := s.readers.advanceReader(s.Log, blocks, uint64(s.cache.limitBytes/2))
	high = min(high, s.EndByte)
	if low >= high {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(s.cache.ctx, readerTimeout)
		defer cancel()
		var requests sync.WaitGroup
		defer requests.Wait()
		for err := error(nil); low < high && err == nil; {
			err = s.useCopy(ctx, atByte(low), func(r bucket.Range, ranges listing) error {
				startByte := low
				low = r.End.Byte
				requests.Go(func() { s.requestBlocks(ctx, r, startByte, high) })
				// An index takes two requests, so it precedes the blocks by one object.
				if following := ranges.listCopies(atByte(low)); len(following) > 0 {
					_, _ = s.startIndexLoad(ctx, following[0])
				}
				return nil
			})
		}
	}()
}

// requestBlocks starts to load the blocks of r that begin in [low, high).
func (s stream) requestBlocks(ctx context.Context, r bucket.Range, low, high uint64) {
	x, err := s.loadIndex(ctx, r)
	for blockIndex := 0; err == nil && blockIndex < len(x.Blocks); blockIndex++ {
		if startByte := x.GetExtent(blockIndex).Start.Byte; low <= startByte && startByte < high {
			_, err = s.startBlockLoad(ctx, x, blockIndex)
		}
	}
}
