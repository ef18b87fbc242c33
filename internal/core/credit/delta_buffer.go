package credit

import "github.com/saltmarsh/weir/internal/core/raft"

// maxUnpublished is the most that a DeltaBuffer hides of each counter. It is far less than one message, by which
// concurrent shards can exceed a budget anyway.
var maxUnpublished = raft.LogSize{Bytes: 64 << 10, Entries: 64}

// DeltaBuffer collects the changes that the accounts of one goroutine make to a Pool, because every update of a shared
// counter takes its cache line from another core. Those accounts see each other's changes at once. The rest of the
// node sees them after Publish, or when they exceed maxUnpublished. The zero value is empty, and a nil DeltaBuffer
// passes every change on at once.
type DeltaBuffer struct {
	backlog raft.LogSize
	used    [resourceCount]int64
}

// Publish moves the changes to pool. The owner calls it after each batch of inputs.
func (l *DeltaBuffer) Publish(pool *Pool) {
	if l.backlog != (raft.LogSize{}) {
		pool.backlog.add(l.backlog)
		l.backlog = raft.LogSize{}
	}
	for resource, bytes := range l.used {
		if bytes != 0 {
			pool.used[resource].Add(bytes)
			l.used[resource] = 0
		}
	}
}

func (l *DeltaBuffer) addBacklog(pool *Pool, delta raft.LogSize) {
	if l == nil {
		pool.backlog.add(delta)
	} else {
		l.backlog = l.backlog.Add(delta)
		if !l.backlog.Fits(maxUnpublished) {
			l.Publish(pool)
		}
	}
}

func (l *DeltaBuffer) addUsed(pool *Pool, resource Resource, delta int64) {
	if l == nil {
		pool.used[resource].Add(delta)
	} else {
		l.used[resource] += delta
		if l.used[resource] > maxUnpublished.Bytes {
			l.Publish(pool)
		}
	}
}

func (l *DeltaBuffer) getBacklog(pool *Pool) raft.LogSize {
	if l == nil {
		return pool.Backlog()
	}
	return pool.Backlog().Add(l.backlog)
}

func (l *DeltaBuffer) getUsedBytes(pool *Pool, resource Resource) int64 {
	if l == nil {
		return pool.UsedBytes(resource)
	}
	return pool.UsedBytes(resource) + l.used[resource]
}
