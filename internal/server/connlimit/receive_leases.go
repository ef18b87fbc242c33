package connlimit

import (
	"sync"
	"time"
)

const (
	leaseCount = 4
	// leaseDuration ends the lease of a client that has stopped sending.
	leaseDuration = 50 * time.Millisecond
)

// receiveLeases selects the few connections that go on receiving while the budget is exceeded. Without them, the
// budget would fill with incomplete messages, none of which can release its bytes.
type receiveLeases struct {
	mutex  sync.Mutex
	leases [leaseCount]struct {
		holder     *Connection
		expiryTime time.Time
	}
}

// tryAcquire reports whether connection has a lease, which it keeps until it finishes a message or leaseDuration ends.
func (r *receiveLeases) tryAcquire(connection *Connection) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	freeIndex := -1
	for index, lease := range r.leases {
		switch isActive := lease.holder != nil && lease.holder.hasLease.Load(); {
		case !isActive || now.After(lease.expiryTime):
			if isActive {
				lease.holder.hasLease.Store(false)
			}
			r.leases[index].holder = nil
			freeIndex = index
		case lease.holder == connection:
			return true
		}
	}
	if freeIndex < 0 {
		return false
	}
	r.leases[freeIndex].holder, r.leases[freeIndex].expiryTime = connection, now.Add(leaseDuration)
	connection.hasLease.Store(true)
	return true
}
