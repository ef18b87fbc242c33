package network

import (
	"errors"
	"io"
	"math"
	"net"
	"os"
	"syscall"
	"time"

	"github.com/saltmarsh/weir/internal/sys/iolock"
	"github.com/saltmarsh/weir/internal/sys/socket"
)

// connection is one end of a TCP connection. It implements net.Conn. Its other methods need the network's mutex.
type connection struct {
	process           *Process
	address           socketAddress
	inbound, outbound *pipe
	reader, writer    waiter
	isClosed          bool
	// isReset means that this end has queued a reset, after which its writes are discarded.
	isReset bool
}

// waiter blocks the reads or the writes of a connection. Whoever changes the state sets its timer, so a reader wakes
// once for each segment, when that arrives.
type waiter struct {
	// callMutex is held for a whole call.
	callMutex iolock.Mutex
	timer     *time.Timer
	// wakeup replaces a timer that is due, which would fire only once every goroutine of the bubble is blocked.
	wakeup    chan struct{}
	deadline  time.Time
	isWaiting bool
}

// wakeAt sets the timer to wakeTime or the deadline, whichever is earlier. A zero time means never.
func (w *waiter) wakeAt(wakeTime time.Time) {
	if wakeTime.IsZero() || (!w.deadline.IsZero() && w.deadline.Before(wakeTime)) {
		wakeTime = w.deadline
	}
	if hasPassed(wakeTime) {
		select {
		case w.wakeup <- struct{}{}:
		default:
		}
	} else if !wakeTime.IsZero() {
		w.timer.Reset(time.Until(wakeTime))
	}
}

// hasPassed returns false for the zero time.
func hasPassed(instant time.Time) bool { return !instant.IsZero() && !instant.After(time.Now()) }

func newConnection(process *Process, address socketAddress, outbound route) *connection {
	c := &connection{process: process, address: address}
	c.outbound = &pipe{route: outbound, network: process.network, sender: c}
	for _, w := range []*waiter{&c.reader, &c.writer} {
		w.timer = time.NewTimer(math.MaxInt64)
		w.timer.Stop()
		w.wakeup = make(chan struct{}, 1)
	}
	process.network.pipes[c.outbound] = struct{}{}
	return c
}

func (c *connection) attachPeer(peer *connection) {
	c.inbound = peer.outbound
	c.outbound.reverse = peer.outbound
	c.outbound.receiver = peer
	roundTrip := c.process.network.computeRoundTrip(&c.outbound.route, &c.inbound.route)
	c.outbound.info = socket.TCPInfo{RoundTrip: roundTrip, MinRoundTrip: roundTrip}
}

// waitForChange releases the network's mutex until the time that schedule, or a later call of it, selects.
func (c *connection) waitForChange(w *waiter, schedule func(*connection)) {
	w.isWaiting = true
	schedule(c)
	c.process.network.mutex.Unlock()
	select {
	case <-w.timer.C:
	case <-w.wakeup:
	}
	c.process.network.mutex.Lock()
	w.isWaiting = false
}

// getArrivalTime returns when the next segment can be read, or zero if that is unknown.
func (c *connection) getArrivalTime() time.Time {
	if c.process.isFrozen || len(c.inbound.segments) == 0 {
		return time.Time{}
	}
	return c.inbound.segments[0].arrivalTime
}

// getResetTime returns when writes begin to fail, or zero. That is never before reads do, or gRPC would retry its calls
// on the connection without a pause.
func (c *connection) getResetTime() time.Time {
	if c.process.isFrozen {
		return time.Time{}
	}
	return c.inbound.resetTime
}

func (c *connection) countFreeBytes() int {
	return c.process.network.BufferBytes - c.outbound.data.Len()
}

func (c *connection) scheduleRead() {
	switch {
	case !c.reader.isWaiting:
	case c.isClosed:
		c.reader.wakeAt(time.Now())
	default:
		c.reader.wakeAt(c.getArrivalTime())
	}
}

func (c *connection) scheduleWrite() {
	switch {
	case !c.writer.isWaiting:
	case c.isClosed || c.isReset || c.countFreeBytes() > 0:
		c.writer.wakeAt(time.Now())
	default:
		c.writer.wakeAt(c.getResetTime())
	}
}

func (c *connection) Read(buffer []byte) (int, error) {
	c.reader.callMutex.Lock()
	defer c.reader.callMutex.Unlock()
	c.process.network.mutex.Lock()
	defer c.process.network.mutex.Unlock()
	for {
		switch {
		case c.isClosed:
			return 0, wrapError("read", c.address, net.ErrClosed)
		case hasPassed(c.reader.deadline):
			return 0, wrapError("read", c.address, os.ErrDeadlineExceeded)
		case !hasPassed(c.getArrivalTime()):
			c.waitForChange(&c.reader, (*connection).scheduleRead)
		case errors.Is(c.inbound.segments[0].err, io.EOF):
			return 0, io.EOF
		case c.inbound.segments[0].err != nil:
			return 0, wrapError("read", c.address, c.inbound.segments[0].err)
		default:
			return c.takeArrivedBytes(buffer), nil
		}
	}
}

func (c *connection) takeArrivedBytes(buffer []byte) (count int) {
	p := c.inbound
	for count < len(buffer) && hasPassed(c.getArrivalTime()) && p.segments[0].err == nil {
		takenBytes := min(p.segments[0].sizeBytes, len(buffer)-count)
		count += copy(buffer[count:], p.data.Next(takenBytes))
		p.segments[0].sizeBytes -= takenBytes
		if p.segments[0].sizeBytes == 0 {
			p.segments = p.segments[1:]
		}
	}
	p.sender.scheduleWrite()
	return count
}

func (c *connection) Write(data []byte) (count int, err error) {
	c.writer.callMutex.Lock()
	defer c.writer.callMutex.Unlock()
	c.process.network.mutex.Lock()
	defer c.process.network.mutex.Unlock()
	for count < len(data) {
		switch {
		case c.isClosed:
			return count, wrapError("write", c.address, net.ErrClosed)
		case hasPassed(c.getResetTime()):
			c.scheduleRead()
			return count, wrapError("write", c.address, syscall.ECONNRESET)
		case hasPassed(c.writer.deadline):
			return count, wrapError("write", c.address, os.ErrDeadlineExceeded)
		case c.isReset:
			return len(data), nil
		case c.countFreeBytes() == 0:
			c.waitForChange(&c.writer, (*connection).scheduleWrite)
		default:
			takenBytes := min(len(data)-count, c.countFreeBytes())
			c.outbound.data.Write(data[count : count+takenBytes])
			c.outbound.unsentBytes += takenBytes
			count += takenBytes
			c.outbound.transmit()
		}
	}
	return count, nil
}

func (c *connection) Close() error { return c.changeIfOpen("close", c.closeInOrder) }

func (c *connection) closeInOrder() {
	if !c.isClosed {
		c.outbound.unsentEnds = append(c.outbound.unsentEnds, io.EOF)
		c.markClosed()
	}
}

// closeSilently leaves the peer to find out by its next segment or keep-alive probe.
func (c *connection) closeSilently() {
	c.outbound.discardUnsent()
	c.outbound.transmitAfter(keepAliveInterval, c.outbound.queueReset)
	c.markClosed()
}

func (c *connection) markClosed() {
	c.isClosed = true
	c.inbound.discardSegments()
	c.outbound.transmit()
	c.inbound.transmit()
	if c.outbound.receiver.isClosed {
		delete(c.process.network.pipes, c.outbound)
		delete(c.process.network.pipes, c.inbound)
	}
}

func (c *connection) changeIfOpen(operation string, change func()) error {
	c.process.network.mutex.Lock()
	defer c.process.network.mutex.Unlock()
	if c.isClosed {
		return wrapError(operation, c.address, net.ErrClosed)
	}
	change()
	c.scheduleRead()
	c.scheduleWrite()
	return nil
}

func (c *connection) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *connection) SetReadDeadline(deadline time.Time) error {
	return c.changeIfOpen("set", func() { c.reader.deadline = deadline })
}

func (c *connection) SetWriteDeadline(deadline time.Time) error {
	return c.changeIfOpen("set", func() { c.writer.deadline = deadline })
}

func (c *connection) LocalAddr() net.Addr  { return c.address }
func (c *connection) RemoteAddr() net.Addr { return c.outbound.receiver.address }

// TCPInfo serves socket.ReadTCPInfo.
func (c *connection) TCPInfo() socket.TCPInfo {
	c.process.network.mutex.Lock()
	defer c.process.network.mutex.Unlock()
	info := c.outbound.info
	info.QueuedBytes = int64(c.outbound.unsentBytes)
	return info
}
