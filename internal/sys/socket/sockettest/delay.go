// Package sockettest delays what connections send, as a network does that drops packets until a partition heals.
package sockettest

import (
	"bytes"
	"net"
	"time"

	"github.com/saltmarsh/weir/internal/sys/iolock"
)

// deliveryInterval separates delayed writes, so that the receiver acts on a request before it reads its cancellation.
const deliveryInterval = 50 * time.Millisecond

// Delayer holds back the writes of the connections that it wraps. The zero value is ready.
type Delayer struct {
	mutex      iolock.Mutex
	isDelaying bool
	// marker, if not nil, starts the delay at the first write that contains it.
	marker []byte
	// delayed holds the writes and closes since Start, in order.
	delayed []func()
}

// Wrap returns a connection whose writes, and whose Close, are delayed from Start until Deliver.
func (d *Delayer) Wrap(connection net.Conn) net.Conn {
	return &delayedConnection{Conn: connection, delayer: d}
}

// Start begins to delay.
func (d *Delayer) Start() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isDelaying = true
}

// StartAt begins to delay with the next write that contains marker.
func (d *Delayer) StartAt(marker []byte) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.marker = marker
}

// Deliver sends all that was delayed, even on a connection that its owner has closed, as a kernel does.
func (d *Delayer) Deliver() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, operation := range d.delayed {
		operation()
		time.Sleep(deliveryInterval)
	}
	d.isDelaying = false
	d.delayed = nil
}

func (d *Delayer) tryDelay(data []byte, operation func()) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.marker != nil && bytes.Contains(data, d.marker) {
		d.marker = nil
		d.isDelaying = true
	}
	if d.isDelaying {
		d.delayed = append(d.delayed, operation)
	}
	return d.isDelaying
}

type delayedConnection struct {
	net.Conn
	delayer *Delayer
}

func (c *delayedConnection) Write(data []byte) (int, error) {
	copied := bytes.Clone(data)
	if c.delayer.tryDelay(data, func() { _, _ = c.Conn.Write(copied) }) {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func (c *delayedConnection) Close() error {
	if c.delayer.tryDelay(nil, func() { _ = c.Conn.Close() }) {
		return c.SetReadDeadline(time.Now())
	}
	return c.Conn.Close()
}

// SetWriteDeadline does nothing, because a delayed write has already succeeded.
func (*delayedConnection) SetWriteDeadline(time.Time) error { return nil }
