package forward

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/saltmarsh/weir/internal/ids"
)

// leaderCacheLifetime is shorter than a failover. A write that is forwarded to a frozen node times out,
// so the cache must not name a silent leader after its followers have replaced it.
const leaderCacheLifetime = 300 * time.Millisecond

// leaderCache is a direct-mapped cache of the nodes that last answered as the leaders of logs. A collision costs one probe.
// An entry is valid for as long as its node answers for any log, because that node refuses a call if it no longer leads. With
// a lifetime per log, every call to a leader that is slower than that lifetime would cause a probe.
type leaderCache struct {
	entries [1 << 14]atomic.Pointer[cachedLeader]

	mutex sync.Mutex
	// expiryTimes has the end of the validity of each node's entries.
	expiryTimes map[ids.NodeID]time.Time
}

type cachedLeader struct {
	log    ids.LogID
	leader ids.NodeID
}

// load returns the log's leader, or 0 if that is unknown or silent.
func (c *leaderCache) load(log ids.LogID) ids.NodeID {
	entry := c.entries[int(log)%len(c.entries)].Load()
	if entry == nil || entry.log != log {
		return 0
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !time.Now().Before(c.expiryTimes[entry.leader]) {
		return 0
	}
	return entry.leader
}

func (c *leaderCache) store(log ids.LogID, leader ids.NodeID) {
	c.entries[int(log)%len(c.entries)].Store(&cachedLeader{log: log, leader: leader})
	c.extendEntries(leader, time.Now().Add(leaderCacheLifetime))
}

// extendEntries keeps the entries that name leader valid until expiryTime at least.
func (c *leaderCache) extendEntries(leader ids.NodeID, expiryTime time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.expiryTimes == nil {
		c.expiryTimes = make(map[ids.NodeID]time.Time)
	}
	if expiryTime.After(c.expiryTimes[leader]) {
		c.expiryTimes[leader] = expiryTime
	}
}
