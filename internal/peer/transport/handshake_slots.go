package transport

import (
	"net"
	"slices"
	"sync"
	"time"
)

const (
	maxConcurrentHandshakes = 256
	// maxHandshakeBytes holds a long certificate chain. TLS itself buffers 256 KiB of an unverified one.
	maxHandshakeBytes = 32 << 10
	// minHandshakeDuration is how long a handshake is safe from eviction. It lets the accept loop empty a listen
	// backlog of 4,096 connections in less than half of handshakeTimeout.
	minHandshakeDuration = 50 * time.Millisecond
	slotPollInterval     = time.Millisecond
)

// handshakeSlots bounds the unfinished inbound handshakes. A new one evicts an old one, so that connections without a
// certificate cannot keep a peer in the listen backlog.
type handshakeSlots struct {
	mutex sync.Mutex
	// pending is ordered by startTime.
	pending []pendingHandshake
}

type pendingHandshake struct {
	connection *connection
	host       string
	startTime  time.Time
}

// acquire blocks for at most minHandshakeDuration. The caller calls release when the handshake has ended.
func (s *handshakeSlots) acquire(c *connection) {
	host, _, _ := net.SplitHostPort(c.RemoteAddr().String())
	for !s.tryAcquire(c, host) {
		time.Sleep(slotPollInterval)
	}
}

func (s *handshakeSlots) tryAcquire(c *connection, host string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.pending) == maxConcurrentHandshakes {
		index := s.selectEviction()
		if time.Since(s.pending[index].startTime) < minHandshakeDuration {
			return false
		}
		s.pending[index].connection.close()
		s.pending = slices.Delete(s.pending, index, index+1)
	}
	s.pending = append(s.pending, pendingHandshake{connection: c, host: host, startTime: time.Now()})
	return true
}

// selectEviction returns the index of the oldest handshake of the host that has the most.
func (s *handshakeSlots) selectEviction() (selectedIndex int) {
	counts := make(map[string]int)
	for _, handshake := range s.pending {
		counts[handshake.host]++
	}
	for index, handshake := range s.pending {
		if counts[handshake.host] > counts[s.pending[selectedIndex].host] {
			selectedIndex = index
		}
	}
	return selectedIndex
}

func (s *handshakeSlots) release(c *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pending = slices.DeleteFunc(s.pending, func(handshake pendingHandshake) bool { return handshake.connection == c })
}
