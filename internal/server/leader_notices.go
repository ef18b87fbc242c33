package server

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/saltmarsh/weir/internal/ids"
)

const (
	// noticeRetention covers a client that connects only after its leader has failed.
	noticeRetention = 2 * time.Second
	// Beyond maxNotices the oldest are dropped, and clients find those leaders after a timeout.
	maxNotices            = 1 << 16
	maxNoticesPerResponse = 1024
)

// LeaderNotices lists the logs of which the node has recently become the leader. Append streams pass them on, so a
// client learns of a new leader without the old one, and without polling. The zero value is ready.
type LeaderNotices struct {
	// endIndex is the number of notices ever added. It changes under mutex.
	endIndex atomic.Uint64

	mutex sync.Mutex
	// recent holds the notices just below endIndex, oldest first.
	recent []leaderNotice
	// wakeStreams is nil until the server exists. It does not block.
	wakeStreams func()
}

type leaderNotice struct {
	log     ids.LogID
	addTime time.Time
}

// Add records that the node leads log. It does not block.
func (n *LeaderNotices) Add(log ids.LogID) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.removeExpired()
	n.recent = append(n.recent, leaderNotice{log: log, addTime: time.Now()})
	n.endIndex.Add(1)
	if n.wakeStreams != nil {
		n.wakeStreams()
	}
}

func (n *LeaderNotices) setListener(wakeStreams func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.wakeStreams = wakeStreams
}

func (n *LeaderNotices) removeExpired() {
	for len(n.recent) > maxNotices || (len(n.recent) > 0 && time.Since(n.recent[0].addTime) > noticeRetention) {
		n.recent = n.recent[1:]
	}
}

// listFrom returns up to maxNoticesPerResponse notices from index on, and the index that follows them.
func (n *LeaderNotices) listFrom(index uint64) (notices []leaderNotice, nextIndex uint64) {
	if index == n.endIndex.Load() {
		return nil, index
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.removeExpired()
	firstIndex := n.endIndex.Load() - uint64(len(n.recent))
	index = max(index, firstIndex)
	notices = n.recent[index-firstIndex:]
	notices = notices[:min(len(notices), maxNoticesPerResponse)]
	return notices, index + uint64(len(notices))
}

// takeLedLogIDs returns the stream's next notices that are still true, and that its caller may see.
func (a *appendStream) takeLedLogIDs() (logIDs []uint64) {
	if !a.getsNotices() {
		return nil
	}
	var notices []leaderNotice
	notices, a.noticeIndex = a.service.notices.listFrom(a.noticeIndex)
	if len(notices) == 0 {
		return nil
	}
	if len(notices) == maxNoticesPerResponse {
		a.wakeSender()
	}
	localNode := a.service.localNode()
	state := a.service.cluster.Catalog()
	for _, notice := range notices {
		log := state.Log(notice.log)
		isLeader := localNode != nil && localNode.Leader(notice.log) == a.service.cluster.NodeID()
		if isLeader && log != nil && a.caller.CheckAnyRight(log.Name) == nil {
			logIDs = append(logIDs, uint64(notice.log))
		}
	}
	return logIDs
}
