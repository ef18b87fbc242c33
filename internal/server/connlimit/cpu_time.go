package connlimit

// This file makes a connection wait for the cpusched.Scheduler before it is read. A grant lasts until the socket is empty,
// or for cpuSlice. The connection pays for it when it asks for the next one, because only then is the cost known.

import (
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/saltmarsh/weir/internal/core/admission"
	"github.com/saltmarsh/weir/internal/server/cpusched"
)

// These estimates include the kernel's part and the response, but not the work of the event loop.
const (
	acceptCost    = 100 * time.Microsecond
	handshakeCost = 600 * time.Microsecond
	readCost      = 30 * time.Microsecond
	costPerKiB    = 2 * time.Microsecond
	callCost      = 30 * time.Microsecond
	// lateCallCost is that of a call that is refused for its QueueDelay.
	lateCallCost = 5 * time.Microsecond
)

const (
	cpuSlice = 300 * time.Microsecond
	// acceptsPerGrant moves a burst of connections from the kernel's queue to the scheduler's, which knows their wait. The node
	// then also counts enough of them to send their first clients to an entry node.
	acceptsPerGrant = 64
	// maxHandshakeWait is below the Go client's connect timeout, so that none is computed for a client that has left.
	maxHandshakeWait = 2500 * time.Millisecond
	// maxTimelyWait leaves a request time for its commit before admission.MaxQueueDelay would refuse the next one.
	maxTimelyWait = 500 * time.Millisecond
	// maxReadStreak is the number of calls without an append after which a connection is in the class cpusched.Read.
	maxReadStreak = 8
	// readsPerAppend extends that streak after an append, because the next one would wait in the socket behind the reads.
	readsPerAppend = 1000
	// A QueueDelay from LongQueueDelay means that the node is short of CPU time.
	LongQueueDelay = 20 * time.Millisecond
)

// These tenants are no token's name and no host.
const (
	acceptTenant = "(accept)"
	// startedTenant lets the handshakes that have begun overtake the others.
	startedTenant = "(started)"
	nodeTenant    = "(nodes)"
)

var errLateHandshake = fmt.Errorf("the node had no CPU time for a handshake within %v", maxHandshakeWait)

// cpuAccount is a connection's use of the CPU.
type cpuAccount struct {
	// unpaidCost is the time.Duration that was used since the latest grant.
	unpaidCost atomic.Int64
	isWaiting  atomic.Bool
	// readStreak counts the calls of clients since the latest append or call of a node.
	readStreak atomic.Int64
	// queueDelay is the result of QueueDelay.
	queueDelay atomic.Int64

	// These belong to the goroutine that reads. A backlog is the bytes that the socket holds at one read, and the next one
	// arrives while those are handled. backlogWait sums the waits since the current one began to arrive, and nextBacklogWait
	// those since the next one did.
	backlogWait, nextBacklogWait time.Duration
	hasStarted                   bool
	// grantTime is the end of the latest wait of readThenWait.
	grantTime time.Time
}

// chargeAccept follows each accepted connection.
func (l *Listener) chargeAccept() {
	if l.acceptedCount.Add(1)%acceptsPerGrant == 0 {
		l.CPU.Acquire(cpusched.Work{Class: cpusched.Connect, Tenant: acceptTenant, Cost: acceptsPerGrant * acceptCost})
	}
}

// RecordAppend notes that the client has sent appends. c may be nil.
func (c *Connection) RecordAppend() {
	if c != nil {
		c.cpu.readStreak.Store(-readsPerAppend)
	}
}

// ChargeCall charges the connection for receiving and answering one call or request.
func (c *Connection) ChargeCall() {
	c.cpu.readStreak.Add(1)
	cost := callCost
	if c.QueueDelay() >= admission.MaxQueueDelay {
		cost = lateCallCost
	}
	c.cpu.unpaidCost.Add(int64(cost))
}

// QueueDelay returns the time for which the bytes that were read last have waited for the CPU, including the whole of the
// wait during which they arrived. It is admission.MaxQueueDelay or more if they were shed. c may be nil.
func (c *Connection) QueueDelay() time.Duration {
	if c == nil {
		return 0
	}
	return time.Duration(c.cpu.queueDelay.Load())
}

// IsWaitingForCPU reports whether the connection has bytes that the node has no time to read.
func (c *Connection) IsWaitingForCPU() bool { return c.cpu.isWaiting.Load() }

// YieldCPU waits for a new grant if the connection has used up its last. Only the goroutine that reads may call it.
func (c *Connection) YieldCPU() {
	if time.Duration(c.cpu.unpaidCost.Load()) >= cpuSlice {
		c.acquireCPU(c.describeWork())
		c.publishQueueDelay()
	}
}

// waitForCPU waits for a grant for bytes that have just arrived. It fails if those begin a handshake that is too late.
func (c *Connection) waitForCPU() error {
	work := c.describeWork()
	if !c.cpu.hasStarted && c.limiter.HasTLS {
		work.Tenant, _, _ = net.SplitHostPort(c.RemoteAddr().String())
		work.Cost = handshakeCost
		work.MaxWait = maxHandshakeWait
		work.Policy = cpusched.RefuseOldest
	}
	c.cpu.hasStarted = true
	if isLate := c.acquireCPU(work); isLate && work.Policy == cpusched.RefuseOldest {
		return errLateHandshake
	}
	return nil
}

func (c *Connection) acquireCPU(work cpusched.Work) (isLate bool) {
	c.cpu.isWaiting.Store(true)
	grant := c.limiter.CPU.Acquire(work)
	c.cpu.isWaiting.Store(false)
	c.cpu.backlogWait += grant.Wait
	c.cpu.nextBacklogWait += grant.Wait
	if grant.IsLate && work.Policy == cpusched.Shed {
		c.cpu.backlogWait = max(c.cpu.backlogWait, admission.MaxQueueDelay)
	}
	return grant.IsLate
}

// describeWork takes the unpaid cost.
func (c *Connection) describeWork() cpusched.Work {
	work := cpusched.Work{
		Class: cpusched.Append, Cost: max(time.Duration(c.cpu.unpaidCost.Swap(0)), readCost),
		Policy: cpusched.Defer, MaxWait: maxTimelyWait, Age: c.cpu.backlogWait,
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	work.Tenant = c.lastCaller.GetTokenName()
	if c.isOfNode {
		work.Tenant = nodeTenant
	}
	switch {
	case !c.isAdmitted.Load():
		work.Class, work.Tenant = cpusched.Connect, startedTenant
	case c.cpu.readStreak.Load() > maxReadStreak:
		work.Class = cpusched.Read
	case c.isOfNode:
		work.Class, work.Policy = cpusched.Forwarded, cpusched.Wait
	case c.limiter.ShedsCalls:
		work.Policy = cpusched.Shed
	}
	return work
}

// chargeRead follows each read of the socket.
func (c *Connection) chargeRead(sizeBytes int) {
	c.cpu.unpaidCost.Add(int64(readCost))
	c.chargeBytes(sizeBytes)
	c.publishQueueDelay()
}

func (c *Connection) chargeBytes(sizeBytes int) {
	c.cpu.unpaidCost.Add(int64(costPerKiB * time.Duration(sizeBytes) >> 10))
}

// beginRead precedes each read of the socket. hasBacklog means that it will take bytes that were there at the last one.
func (c *Connection) beginRead(hasBacklog bool) {
	if !hasBacklog {
		c.cpu.backlogWait = c.cpu.nextBacklogWait
	}
	if time.Duration(c.cpu.unpaidCost.Load()) >= cpuSlice {
		c.acquireCPU(c.describeWork())
	}
}

// beginBacklog follows the read that has taken the size of a backlog.
func (c *Connection) beginBacklog() { c.cpu.nextBacklogWait = 0 }

// forgetWaits is for bytes that have arrived after all earlier waits.
func (c *Connection) forgetWaits() { c.cpu.backlogWait = 0 }

// readThenWait is for a socket whose readiness only a read can tell. A grant also covers the bytes that have arrived during its wait.
func (c *Connection) readThenWait(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if count == 0 {
		return 0, err
	}
	if time.Since(c.cpu.grantTime) < cpuSlice && time.Duration(c.cpu.unpaidCost.Load()) < cpuSlice {
		c.chargeBytes(count)
		return count, err
	}
	c.forgetWaits()
	if err := c.waitForCPU(); err != nil {
		return 0, err
	}
	c.cpu.grantTime = time.Now()
	c.chargeRead(count)
	return count, err
}

func (c *Connection) publishQueueDelay() {
	c.cpu.queueDelay.Store(int64(c.cpu.backlogWait))
	if c.cpu.backlogWait >= LongQueueDelay {
		c.hasPaused.Store(true)
	}
}
