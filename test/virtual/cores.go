package virtual

import (
	"sync"
	"time"

	"github.com/saltmarsh/weir/internal/server/cpusched"
)

// modelledCore is one core on which the work for clients takes the virtual time of its estimate, and other work none.
type modelledCore struct {
	// slowdown is Node.CPUSlowdown, and at least 1.
	slowdown int
	mutex    sync.Mutex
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
		// The excess over MaxRunQueue divides the guaranteed share by slowdown.
		return -cpusched.MaxRunQueue - (c.slowdown - 1)
	}
	c.idleTime = time.Now().Add(cpusched.Quantum * time.Duration(c.slowdown))
	return 1
}
