package virtual

import (
	"sync"
	"time"

	"github.com/saltmarsh/weir/internal/server/cpusched"
)

// modelledCore is one core on which the work for clients takes the virtual time of its estimate, and other work none.
type modelledCore struct {
	mutex sync.Mutex
	// idleTime is when the work of the latest grant ends.
	idleTime time.Time
}

// CountAll implements cpusched.Cores.
func (*modelledCore) CountAll() int { return 1 }

// CountIdle implements cpusched.Cores.
func (c *modelledCore) CountIdle() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Now().Before(c.idleTime) {
		return -cpusched.MaxRunQueue
	}
	c.idleTime = time.Now().Add(cpusched.Quantum)
	return 1
}
