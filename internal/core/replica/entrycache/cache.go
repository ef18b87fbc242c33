package entrycache

import "sync/atomic"

// maxVisits bounds the work of one update while nothing can be evicted.
const maxVisits = 32

// Evictor is the holder of a member's payloads.
type Evictor interface {
	// EvictPayloads drops about byteCount bytes of durable payloads, oldest first, and returns the bytes
	// dropped. Uncommitted payloads, which are certain to be needed again, go only if force is true.
	EvictPayloads(byteCount int64, force bool) int64
}

// Cache is the payload budget of one shard.
type Cache struct {
	limitBytes  atomic.Int64
	sizeBytes   atomic.Int64
	memberCount int
	// queue is the sentinel of a circular list of the members that hold payloads.
	queue Member
}

// New returns a cache that holds limitBytes.
func New(limitBytes int64) *Cache {
	cache := &Cache{}
	cache.SetLimit(limitBytes)
	cache.queue.previous, cache.queue.next = &cache.queue, &cache.queue
	return cache
}

// SetLimit changes the limit from the next SetSize on. Any goroutine may call it.
func (c *Cache) SetLimit(limitBytes int64) { c.limitBytes.Store(limitBytes) }

// SizeBytes returns the payload in memory. Any goroutine may call it.
func (c *Cache) SizeBytes() int64 { return c.sizeBytes.Load() }

// Member is one replica's part of a Cache.
type Member struct {
	cache          *Cache
	evictor        Evictor
	sizeBytes      int64
	previous, next *Member
}

// NewMember returns an empty member. Setting its size to zero is all that is needed to discard it.
func (c *Cache) NewMember(evictor Evictor) *Member { return &Member{cache: c, evictor: evictor} }

// IsBelowRetainLimit reports whether the cache may hold payloads that are only likely to be needed. The rest of its
// budget is for those that are certain to be, and for the store's write buffer, which borrows it.
func (m *Member) IsBelowRetainLimit() bool {
	return m.cache.SizeBytes() < m.cache.limitBytes.Load()/8*3
}

// ComputeHighWatermark returns the size at which eviction begins. It is below limitBytes, so that uncommitted payloads
// are forced out only as a last resort.
func ComputeHighWatermark(limitBytes int64) int64 { return limitBytes - limitBytes/8 }

// SetSize records the payload that the member holds, and evicts from any member if the cache is too large.
func (m *Member) SetSize(sizeBytes int64) {
	m.resize(sizeBytes)
	cache, limitBytes := m.cache, m.cache.limitBytes.Load()
	highWatermark := ComputeHighWatermark(limitBytes)
	lowWatermark := limitBytes - limitBytes/7
	if cache.SizeBytes() > highWatermark {
		// The few payloads of a quiet log lie far apart in the WAL, where each would cost a read of its own.
		cache.evictUntil(lowWatermark, cache.SizeBytes()/int64(cache.memberCount), false)
		if cache.SizeBytes() > limitBytes {
			cache.evictUntil(lowWatermark, 0, false)
		}
		cache.evictUntil(limitBytes, 0, true)
	}
}

// evictUntil passes over the members that hold less than minMemberBytes.
func (c *Cache) evictUntil(targetBytes, minMemberBytes int64, force bool) {
	for range min(c.memberCount, maxVisits) {
		excessBytes := c.SizeBytes() - targetBytes
		if excessBytes <= 0 {
			return
		}
		member := c.queue.next
		member.unlink()
		member.link()
		if member.sizeBytes < minMemberBytes {
			continue
		}
		// The member may have grown since its last SetSize, which will correct the count.
		member.resize(max(member.sizeBytes-member.evictor.EvictPayloads(excessBytes, force), 0))
	}
}

func (m *Member) resize(sizeBytes int64) {
	switch {
	case sizeBytes == m.sizeBytes:
		return
	case sizeBytes == 0:
		m.unlink()
	case m.sizeBytes == 0:
		m.link()
	}
	m.cache.sizeBytes.Add(sizeBytes - m.sizeBytes)
	m.sizeBytes = sizeBytes
}

func (m *Member) link() {
	sentinel := &m.cache.queue
	m.previous = sentinel.previous
	m.next = sentinel
	m.previous.next, sentinel.previous = m, m
	m.cache.memberCount++
}

func (m *Member) unlink() {
	m.previous.next, m.next.previous = m.next, m.previous
	m.previous = nil
	m.next = nil
	m.cache.memberCount--
}
