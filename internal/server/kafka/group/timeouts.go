package group

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/saltmarsh/weir/internal/ids"
)

// timeoutRetention is how long a partition's timeout counts, so that even a connection whose queue is never empty
// tries the partition again.
const timeoutRetention = 6 * StorageTimeout

// partitionTimeouts has the partitions whose latest cursor call timed out. It is safe for concurrent use.
type partitionTimeouts struct {
	mutex       sync.Mutex
	expiryTimes map[ids.LogID]time.Time
}

// recordCall notes that a call with ctx returned err after duration. A fast failure delays no other request, and a
// cancelled call says nothing about log.
func (p *partitionTimeouts) recordCall(ctx context.Context, log ids.LogID, duration time.Duration, err error) {
	if errors.Is(ctx.Err(), context.Canceled) {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if GetErrorCode(err) != kerr.CoordinatorLoadInProgress.Code {
		delete(p.expiryTimes, log)
		return
	}
	if duration < roundTimeout {
		return
	}
	now := time.Now()
	if _, isKnown := p.expiryTimes[log]; !isKnown {
		maps.DeleteFunc(p.expiryTimes, func(_ ids.LogID, expiryTime time.Time) bool { return now.After(expiryTime) })
	}
	p.expiryTimes[log] = now.Add(timeoutRetention)
}

// failCursorsIfQueued fails the cursors of those partitions with a retriable error if other requests of client wait.
// A connection runs one request at a time, so a timeout for each would delay heartbeats without bound. The last
// request of a queue has the latest offsets, and gets the whole timeout.
func (p *partitionTimeouts) failCursorsIfQueued(client Client, cursors []*partitionCursor) {
	if !client.HasQueuedRequests {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	for _, cursor := range cursors {
		if cursor.err == nil && now.Before(p.expiryTimes[cursor.log.ID]) {
			cursor.err = kerr.CoordinatorLoadInProgress
		}
	}
}
