package objectsource

import (
	"container/list"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// loadTimeout ends a load that no caller may be waiting for.
	loadTimeout = 30 * time.Second
	// maxConcurrentLoads bounds the requests of all queries and of their read-ahead.
	maxConcurrentLoads = 128
)

// cacheKey names a value: the index of an object, one of its blocks, or the listings of a history.
type cacheKey struct {
	name       string
	blockIndex int
}

// cacheEntry has its value and err once done is closed.
type cacheEntry struct {
	key       cacheKey
	sizeBytes int
	done      chan struct{}
	value     any
	err       error
}

// cache drops the least recently used values beyond limitBytes. A load outlasts its caller, because others may share it.
type cache struct {
	ctx        context.Context
	limitBytes int
	// loadingBytes bounds the loads in progress, also after their entries have been dropped.
	loadingBytes *semaphore.Weighted

	mutex     sync.Mutex
	elements  map[cacheKey]*list.Element
	order     list.List
	sizeBytes int
}

func newCache(ctx context.Context, limitBytes int) *cache {
	return &cache{ctx: ctx, limitBytes: limitBytes, loadingBytes: semaphore.NewWeighted(int64(limitBytes)), elements: map[cacheKey]*list.Element{}}
}

// findEntry returns nil unless the cache has key.
func (c *cache) findEntry(key cacheKey) *cacheEntry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	element := c.elements[key]
	if element == nil {
		return nil
	}
	c.order.MoveToFront(element)
	return element.Value.(*cacheEntry)
}

// putValue replaces the value of key.
func (c *cache) putValue(key cacheKey, value any, sizeBytes int) {
	entry := &cacheEntry{key: key, sizeBytes: sizeBytes, done: make(chan struct{}), value: value}
	close(entry.done)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.removeKey(key)
	c.addEntry(entry)
}

// startLoad returns the entry of key, and calls load for a new one. load returns the size that replaces expectedBytes. It
// waits only while too many loads are in progress.
func (c *cache) startLoad(
	ctx context.Context, key cacheKey, expectedBytes int, load func(context.Context) (value any, sizeBytes int, err error),
) (*cacheEntry, error) {
	if entry := c.findEntry(key); entry != nil {
		return entry, nil
	}
	chargedBytes := int64(min(max(expectedBytes, c.limitBytes/maxConcurrentLoads), c.limitBytes))
	if err := c.loadingBytes.Acquire(ctx, chargedBytes); err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if element := c.elements[key]; element != nil {
		c.loadingBytes.Release(chargedBytes)
		return element.Value.(*cacheEntry), nil
	}
	entry := &cacheEntry{key: key, sizeBytes: expectedBytes, done: make(chan struct{})}
	c.addEntry(entry)
	go func() {
		defer c.loadingBytes.Release(chargedBytes)
		loadContext, cancel := context.WithTimeout(c.ctx, loadTimeout)
		defer cancel()
		var sizeBytes int
		entry.value, sizeBytes, entry.err = load(loadContext)
		c.finishLoad(entry, sizeBytes)
	}()
	return entry, nil
}

// finishLoad drops a failed entry, so that the next caller tries again.
func (c *cache) finishLoad(entry *cacheEntry, sizeBytes int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer close(entry.done)
	if element := c.elements[entry.key]; element == nil || element.Value != entry {
		return
	}
	c.removeKey(entry.key)
	if entry.err == nil {
		entry.sizeBytes = sizeBytes
		c.addEntry(entry)
	}
}

// addEntry requires mutex.
func (c *cache) addEntry(entry *cacheEntry) {
	c.elements[entry.key] = c.order.PushFront(entry)
	c.sizeBytes += entry.sizeBytes
	for c.sizeBytes > c.limitBytes && c.order.Len() > 1 {
		c.removeKey(c.order.Back().Value.(*cacheEntry).key)
	}
}

// removeKey requires mutex.
func (c *cache) removeKey(key cacheKey) {
	if element := c.elements[key]; element != nil {
		c.sizeBytes -= c.order.Remove(element).(*cacheEntry).sizeBytes
		delete(c.elements, key)
	}
}

// waitForValue returns the result of a call of startLoad.
func waitForValue[T any](ctx context.Context, entry *cacheEntry, startErr error) (value T, err error) {
	if startErr != nil {
		return value, startErr
	}
	select {
	case <-entry.done:
		value, _ = entry.value.(T)
		return value, entry.err
	case <-ctx.Done():
		return value, ctx.Err()
	}
}
