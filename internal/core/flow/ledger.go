package flow

// maxUnpublished is the most that a Ledger hides of each counter. It is far less than one message, by which
// concurrent shards can exceed a budget anyway.
var maxUnpublished = Amount{Bytes: 64 << 10, Entries: 64}

// Ledger collects the changes that the accounts of one goroutine make to a Pool, because every update of a shared
// counter takes its cache line from another core. Those accounts see each other's changes at once. The rest of the
// node sees them after Publish, or when they exceed maxUnpublished. The zero value is empty, and a nil Ledger
// passes every change on at once.
type Ledger struct {
	backlog Amount
	used    [resourceCount]int64
}

// Publish moves the changes to pool. The owner calls it after each batch of inputs.
func (l *Ledger) Publish(pool *Pool) {
	if l.backlog != (Amount{}) {
		pool.backlog.add(l.backlog)
		l.backlog = Amount{}
	}
	for resource, bytes := range l.used {
		if bytes != 0 {
			pool.used[resource].Add(bytes)
			l.used[resource] = 0
		}
	}
}

func (l *Ledger) addBacklog(pool *Pool, delta Amount) {
	if l == nil {
		pool.backlog.add(delta)
	} else if l.backlog = l.backlog.Add(delta); !l.backlog.Fits(maxUnpublished) {
		l.Publish(pool)
	}
}

func (l *Ledger) addUsed(pool *Pool, resource Resource, delta int64) {
	if l == nil {
		pool.used[resource].Add(delta)
	} else if l.used[resource] += delta; l.used[resource] > maxUnpublished.Bytes {
		l.Publish(pool)
	}
}

func (l *Ledger) getBacklog(pool *Pool) Amount {
	if l == nil {
		return pool.Backlog()
	}
	return pool.Backlog().Add(l.backlog)
}

func (l *Ledger) getUsedBytes(pool *Pool, resource Resource) int64 {
	if l == nil {
		return pool.UsedBytes(resource)
	}
	return pool.UsedBytes(resource) + l.used[resource]
}
