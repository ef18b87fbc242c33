package connlimit

import (
	"container/list"
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/peer"

	"github.com/saltmarsh/weir/internal/sys/framing"
	"github.com/saltmarsh/weir/internal/sys/socket"
)

const (
	// A connection that holds more than 1/connectionShareDivisor of the budget pauses while that is exceeded.
	connectionShareDivisor = 256
	// Those shares add up over thousands of connections. Once the excess is 1/maxExcessDivisor of the budget, a
	// connection therefore reads minShareBytes at a time, and pauses when it holds more.
	maxExcessDivisor, minShareBytes = 8, 2 << 10
	// A connection with a lease pauses only when the excess is 1/leaseExcessDivisor of the budget.
	leaseExcessDivisor = 2
	// One read takes at most 1/socketReadDivisor of the budget, because a paused connection keeps its buffer.
	socketReadDivisor = 1024
	// PausePollInterval is how often a paused connection checks whether it may continue.
	PausePollInterval = 5 * time.Millisecond
	// evictionDelay is how long the budget stays exceeded before the connections that hold most are closed.
	evictionDelay = time.Second
	// minChargedReadBytes exempts reads that hold only HTTP/2 control frames, which no message accounts for.
	minChargedReadBytes = 512
)

// Listener is a listener that bounds its connections, and the bytes that they have received and whose
// calls have not finished with them. gRPC itself buffers a window and a whole message for every stream.
type Listener struct {
	net.Listener
	maxConnections int
	// limitBytes is 0 for a listener that bounds only the number of connections.
	limitBytes int64
	// SingleConnectionLimitBytes, if higher, applies to a connection that holds nearly everything, so that the largest
	// message fits.
	SingleConnectionLimitBytes int64
	logger                     *slog.Logger
	warnings                   rate.Sometimes

	leases    receiveLeases
	heldBytes atomic.Int64
	// excessTime is when a reader first saw heldBytes above limitBytes. It is nil while the limit is kept.
	excessTime atomic.Pointer[time.Time]

	mutex       sync.Mutex
	connections map[*Connection]struct{}
	// anonymous lists the connections on which no client or node has made a call, oldest first.
	anonymous list.List
}

// NewListener wraps listener. A limitBytes of 0 bounds only the number of connections.
func NewListener(listener net.Listener, maxConnections int, limitBytes int64, logger *slog.Logger) *Listener {
	return &Listener{
		Listener: listener, maxConnections: maxConnections, limitBytes: limitBytes, logger: logger,
		warnings: rate.Sometimes{Interval: 10 * time.Second}, connections: make(map[*Connection]struct{}),
	}
}

// Accept implements net.Listener. It closes a connection for each one beyond the limit; see addConnection.
func (l *Listener) Accept() (net.Conn, error) {
	for {
		netConn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		connection := &Connection{Conn: netConn, limiter: l}
		if l.limitBytes > 0 {
			connection.Conn = socket.Wrap(netConn)
			connection.reader = newSocketReader(netConn, connection.computeReadBytes)
		}
		excess := l.addConnection(connection)
		if excess != nil {
			_ = excess.Close()
			l.warnOfLimit()
		}
		if excess != connection {
			return connection, nil
		}
	}
}

// isWithinBudget reports whether the budget is kept, or reader is alone and within SingleConnectionLimitBytes.
func (l *Listener) isWithinBudget(reader *Connection) bool {
	heldBytes := l.heldBytes.Load()
	return heldBytes <= l.limitBytes ||
		heldBytes <= min(l.SingleConnectionLimitBytes, reader.GetHeldBytes()+l.limitBytes/maxExcessDivisor)
}

func (l *Listener) isExhausted() bool {
	return l.heldBytes.Load() > l.limitBytes+l.limitBytes/maxExcessDivisor
}

// computeShareBytes returns what a connection may hold without a pause while the budget is exceeded.
func (l *Listener) computeShareBytes() int64 {
	if l.isExhausted() {
		return minShareBytes
	}
	return l.limitBytes / connectionShareDivisor
}

func (l *Listener) tryAcquireLease(reader *Connection) bool {
	return l.heldBytes.Load() <= l.limitBytes+l.limitBytes/leaseExcessDivisor && l.leases.tryAcquire(reader)
}

// waitForBudget returns once reader may receive more.
func (l *Listener) waitForBudget(reader *Connection) {
	for !l.isWithinBudget(reader) {
		if excessTime := new(time.Now()); l.excessTime.CompareAndSwap(nil, excessTime) {
			time.AfterFunc(evictionDelay, func() { l.evictLargestConnections(excessTime) })
		}
		if reader.GetHeldBytes() <= l.computeShareBytes() || l.tryAcquireLease(reader) {
			return
		}
		reader.pauseReading()
	}
}

// evictLargestConnections closes connections while the excess that began at excessTime lasts.
func (l *Listener) evictLargestConnections(excessTime *time.Time) {
	for l.excessTime.Load() == excessTime {
		largest, largestBytes := l.findLargest()
		if largest == nil || l.isWithinBudget(largest) {
			break
		}
		l.warnings.Do(func() {
			l.logger.Warn("closing a client connection that holds too many unprocessed bytes",
				"client", largest.RemoteAddr().String(), "held_bytes", largestBytes, "limit_bytes", l.limitBytes)
		})
		_ = largest.Close()
	}
	l.excessTime.CompareAndSwap(excessTime, nil)
}

func (l *Listener) findLargest() (largest *Connection, largestBytes int64) {
	l.mutex.Lock()
	for connection := range l.connections {
		if heldBytes := connection.GetHeldBytes(); heldBytes > largestBytes {
			largest = connection
			largestBytes = heldBytes
		}
	}
	l.mutex.Unlock()
	return largest, largestBytes
}

// Connection is a connection that a Listener has accepted.
type Connection struct {
	net.Conn
	limiter *Listener
	// anonymousElement is the connection's element of limiter.anonymous, until isAdmitted.
	anonymousElement *list.Element
	isAdmitted       atomic.Bool
	// reader is nil if the limiter does not bound the bytes.
	reader   *socketReader
	hasLease atomic.Bool
	// hasPaused is set by pauseReading, and cleared by TakePauseFlag.
	hasPaused atomic.Bool
	// FollowsRedirects is set once the client has opened an append stream, for which it must find leaders by itself.
	FollowsRedirects atomic.Bool
	// Framing is set by the handshake of a gRPC connection.
	Framing *framing.Connection
	// waitingStreamCount is the number of streams that have a request and wait for the node to decode it.
	waitingStreamCount atomic.Int32

	mutex     sync.Mutex
	heldBytes int64
	isClosed  bool
}

// Address lets a call find its connection.
type Address struct {
	net.Addr
	Connection *Connection
}

// FindConnection returns the gRPC connection of a call, or nil for a call that arrived by HTTP.
func FindConnection(ctx context.Context) *Connection {
	if caller, found := peer.FromContext(ctx); found {
		if address, isLimited := caller.LocalAddr.(Address); isLimited {
			return address.Connection
		}
	}
	return nil
}

// LocalAddr implements net.Conn.
func (c *Connection) LocalAddr() net.Addr { return Address{c.Conn.LocalAddr(), c} }

// SyscallConn implements syscall.Conn for socket.FindRawSocket. The result may be nil, and is only for writes.
func (c *Connection) SyscallConn() (syscall.RawConn, error) { return socket.FindRawSocket(c.Conn), nil }

// Read implements net.Conn.
func (c *Connection) Read(buffer []byte) (int, error) {
	if c.reader == nil {
		return c.Conn.Read(buffer)
	}
	// ReleaseMessage releases more than a message took, so heldBytes does not bound a queue that never empties.
	for c.waitingStreamCount.Load() > 0 {
		c.pauseReading()
	}
	count, receivedBytes, err := c.reader.read(buffer)
	if receivedBytes >= minChargedReadBytes {
		c.addHeldBytes(int64(receivedBytes))
		c.limiter.waitForBudget(c)
	}
	return count, err
}

func (c *Connection) pauseReading() {
	c.hasPaused.Store(true)
	time.Sleep(PausePollInterval)
}

// TakePauseFlag reports whether the connection has paused since the last call. c may be nil.
func (c *Connection) TakePauseFlag() bool { return c != nil && c.hasPaused.Swap(false) }

func (c *Connection) computeReadBytes() int {
	if c.limiter.isExhausted() && !c.hasLease.Load() {
		return minShareBytes
	}
	return int(min(max(c.limiter.limitBytes/socketReadDivisor, minShareBytes), readBufferBytes))
}

// ReleaseMessage reports that a call has finished with a message of sizeBytes. c may be nil. It releases more than
// that, to cover framing, headers, TLS and the messages of cancelled calls.
func (c *Connection) ReleaseMessage(sizeBytes int) {
	const overheadDivisor = 16
	if c != nil {
		c.hasLease.Store(false)
		c.addHeldBytes(-int64(sizeBytes + sizeBytes/overheadDivisor + minChargedReadBytes))
	}
}

// HoldBytes charges the connection for memory other than received bytes, or ends such a charge. c may be nil.
func (c *Connection) HoldBytes(deltaBytes int64) {
	if c != nil {
		c.addHeldBytes(deltaBytes)
	}
}

// AddWaitingStreams changes waitingStreamCount. The connection does not read while that is positive. c may be nil.
func (c *Connection) AddWaitingStreams(delta int32) {
	if c != nil {
		c.waitingStreamCount.Add(delta)
	}
}

// CoalesceReads lets requests accumulate in the socket for CoalescingDelay, once. c may be nil.
func (c *Connection) CoalesceReads() {
	if c != nil {
		c.reader.shouldCoalesce.Store(true)
	}
}

// GetHeldBytes returns the bytes for which the connection is charged.
func (c *Connection) GetHeldBytes() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.heldBytes
}

func (c *Connection) addHeldBytes(deltaBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	deltaBytes = max(deltaBytes, -c.heldBytes)
	if deltaBytes == 0 || (c.isClosed && deltaBytes > 0) {
		return
	}
	c.heldBytes += deltaBytes
	if l := c.limiter; l.heldBytes.Add(deltaBytes) <= l.limitBytes && l.excessTime.Load() != nil {
		l.excessTime.Store(nil)
	}
}

// Close implements net.Conn.
func (c *Connection) Close() error {
	c.mutex.Lock()
	c.isClosed = true
	c.mutex.Unlock()
	c.addHeldBytes(-c.GetHeldBytes())
	c.limiter.removeConnection(c)
	return c.Conn.Close()
}

// ReserveBytes is HoldBytes that waits until the listener has memory for the charge. It fails if the connection is
// closed, as it is when the wait lasts.
func (c *Connection) ReserveBytes(sizeBytes int64) error {
	c.HoldBytes(sizeBytes)
	c.limiter.waitForBudget(c)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return net.ErrClosed
	}
	return nil
}
