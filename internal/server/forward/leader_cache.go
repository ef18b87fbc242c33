package forward

import (
	"sync/atomic"
	"time"

	"github.com/saltmarsh/weir/internal/ids"
)

// leaderCacheLifetime is shorter than a failover. A write that is forwarded to a frozen node times out,
// so the cache must not name a leader after its followers have replaced it.
const leaderCacheLifetime = 300 * time.Millisecond

// leaderCache is a direct-mapped cache of the nodes that recently answered as the leaders of logs. A
// collision costs one probe.
type leaderCache [1 << 14]atomic.Pointer[cachedLeader]

type cachedLeader struct {
	log        ids.LogID
	leader     ids.NodeID
	answerTime time.Time
}

// load returns the log's leader, or 0 if none has answered within leaderCacheLifetime.
func (c *leaderCache) load(log ids.LogID) ids.NodeID {
	if entry := c[int(log)%len(c)].Load(); entry != nil && entry.log == log &&
		time.Since(entry.answerTime) < leaderCacheLifetime {
		return entry.leader
	}
	return 0
}

func (c *leaderCache) store(log ids.LogID, leader ids.NodeID) {
	c[int(log)%len(c)].Store(&cachedLeader{log: log, leader: leader, answerTime: time.Now()})
}
