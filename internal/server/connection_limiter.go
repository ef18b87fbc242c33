package server

import (
	"container/list"
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/peer"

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
	pausePollInterval = 5 * time.Millisecond
	// evictionDelay is how long the budget stays exceeded before the connections that hold most are closed.
	evictionDelay = time.Second
	// minChargedReadBytes exempts reads that hold only HTTP/2 control frames, which no message accounts for.
	minChargedReadBytes = 512
)

// connectionLimiter is a listener that bounds its connections, and the bytes that they have received and whose
// calls have not finished with them. gRPC itself buffers a window and a whole message for every stream.
type connectionLimiter struct {
	net.Listener
	maxConnections int
	// limitBytes is 0 for a listener that bounds only the number of connections.
	limitBytes int64
	// loneLimitBytes, if higher, applies to a connection that holds nearly everything, so that the largest message fits.
	loneLimitBytes int64
	logger         *slog.Logger
	warnings       rate.Sometimes

	leases    receiveLeases
	heldBytes atomic.Int64
	// excessTime is when a reader first saw heldBytes above limitBytes. It is nil while the limit is kept.
	excessTime atomic.Pointer[time.Time]

	mutex       sync.Mutex
	connections map[*limitedConnection]struct{}
	// anonymous lists the connections on which no client or node has made a call, oldest first.
	anonymous list.List
}

func newConnectionLimiter(listener net.Listener, maxConnections int, limitBytes int64, logger *slog.Logger) *connectionLimiter {
	return &connectionLimiter{
		Listener: listener, maxConnections: maxConnections, limitBytes: limitBytes, logger: logger,
		warnings: rate.Sometimes{Interval: 10 * time.Second}, connections: make(map[*limitedConnection]struct{}),
	}
}

// Accept implements net.Listener. It closes a connection for each one beyond the limit; see addConnection.
func (l *connectionLimiter) Accept() (net.Conn, error) {
	for {
		netConn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		connection := &limitedConnection{Conn: netConn, limiter: l}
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

// hasRoom reports whether the budget is kept, or reader is alone and within loneLimitBytes.
func (l *connectionLimiter) hasRoom(reader *limitedConnection) bool {
	heldBytes := l.heldBytes.Load()
	return heldBytes <= l.limitBytes || heldBytes <= min(l.loneLimitBytes, reader.getHeldBytes()+l.limitBytes/maxExcessDivisor)
}

func (l *connectionLimiter) isExhausted() bool {
	return l.heldBytes.Load() > l.limitBytes+l.limitBytes/maxExcessDivisor
}

// computeShareBytes returns what a connection may hold without a pause while the budget is exceeded.
func (l *connectionLimiter) computeShareBytes() int64 {
	if l.isExhausted() {
		return minShareBytes
	}
	return l.limitBytes / connectionShareDivisor
}

func (l *connectionLimiter) tryAcquireLease(reader *limitedConnection) bool {
	return l.heldBytes.Load() <= l.limitBytes+l.limitBytes/leaseExcessDivisor && l.leases.tryAcquire(reader)
}

// waitForRoom returns once reader may receive more.
func (l *connectionLimiter) waitForRoom(reader *limitedConnection) {
	for !l.hasRoom(reader) {
		if excessTime := new(time.Now()); l.excessTime.CompareAndSwap(nil, excessTime) {
			time.AfterFunc(evictionDelay, func() { l.endExcess(excessTime) })
		}
		if reader.getHeldBytes() <= l.computeShareBytes() || l.tryAcquireLease(reader) {
			return
		}
		reader.pauseReading()
	}
}

// endExcess closes connections while the excess that began at excessTime lasts.
func (l *connectionLimiter) endExcess(excessTime *time.Time) {
	for l.excessTime.Load() == excessTime {
		largest, largestBytes := l.findLargest()
		if largest == nil || l.hasRoom(largest) {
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

func (l *connectionLimiter) findLargest() (largest *limitedConnection, largestBytes int64) {
	l.mutex.Lock()
	for connection := range l.connections {
		if heldBytes := connection.getHeldBytes(); heldBytes > largestBytes {
			largest, largestBytes = connection, heldBytes
		}
	}
	l.mutex.Unlock()
	return largest, largestBytes
}

type limitedConnection struct {
	net.Conn
	limiter *connectionLimiter
	// anonymousElement is the connection's element of limiter.anonymous, until isAdmitted.
	anonymousElement *list.Element
	isAdmitted       atomic.Bool
	// reader is nil if the limiter does not bound the bytes.
	reader   *socketReader
	hasLease atomic.Bool
	// hasPaused is set by pauseReading, and cleared by takePauseFlag.
	hasPaused atomic.Bool
	// followsRedirects is set once the client has opened an append stream, for which it must find leaders by itself.
	followsRedirects atomic.Bool
	// waitingStreamCount is the number of streams that have a request and wait for the node to decode it.
	waitingStreamCount atomic.Int32

	mutex     sync.Mutex
	heldBytes int64
	isClosed  bool
}

// connectionAddress lets a call find its connection.
type connectionAddress struct {
	net.Addr
	connection *limitedConnection
}

// findConnection returns the gRPC connection of a call, or nil for a call that arrived by HTTP.
func findConnection(ctx context.Context) *limitedConnection {
	if caller, found := peer.FromContext(ctx); found {
		if address, isLimited := caller.LocalAddr.(connectionAddress); isLimited {
			return address.connection
		}
	}
	return nil
}

// LocalAddr implements net.Conn.
func (c *limitedConnection) LocalAddr() net.Addr { return connectionAddress{c.Conn.LocalAddr(), c} }

// Read implements net.Conn.
func (c *limitedConnection) Read(buffer []byte) (int, error) {
	if c.reader == nil {
		return c.Conn.Read(buffer)
	}
	// releaseMessage releases more than a message took, so heldBytes does not bound a queue that never empties.
	for c.waitingStreamCount.Load() > 0 {
		c.pauseReading()
	}
	count, receivedBytes, err := c.reader.read(buffer)
	if receivedBytes >= minChargedReadBytes {
		c.addHeldBytes(int64(receivedBytes))
		c.limiter.waitForRoom(c)
	}
	return count, err
}

func (c *limitedConnection) pauseReading() {
	c.hasPaused.Store(true)
	time.Sleep(pausePollInterval)
}

// takePauseFlag reports whether the connection has paused since the last call. c may be nil.
func (c *limitedConnection) takePauseFlag() bool { return c != nil && c.hasPaused.Swap(false) }

func (c *limitedConnection) computeReadBytes() int {
	if c.limiter.isExhausted() && !c.hasLease.Load() {
		return minShareBytes
	}
	return int(min(max(c.limiter.limitBytes/socketReadDivisor, minShareBytes), readBufferBytes))
}

// releaseMessage reports that a call has finished with a message of sizeBytes. c may be nil. It releases more than
// that, to cover framing, headers, TLS and the messages of cancelled calls.
func (c *limitedConnection) releaseMessage(sizeBytes int) {
	const overheadDivisor = 16
	if c != nil {
		c.hasLease.Store(false)
		c.addHeldBytes(-int64(sizeBytes + sizeBytes/overheadDivisor + minChargedReadBytes))
	}
}

// holdBytes charges the connection for memory other than received bytes, or ends such a charge. c may be nil.
func (c *limitedConnection) holdBytes(deltaBytes int64) {
	if c != nil {
		c.addHeldBytes(deltaBytes)
	}
}

// addWaitingStreams changes waitingStreamCount. The connection does not read while that is positive. c may be nil.
func (c *limitedConnection) addWaitingStreams(delta int32) {
	if c != nil {
		c.waitingStreamCount.Add(delta)
	}
}

// coalesceReads lets requests accumulate in the socket for coalescingDelay, once. c may be nil.
func (c *limitedConnection) coalesceReads() {
	if c != nil {
		c.reader.shouldCoalesce.Store(true)
	}
}

func (c *limitedConnection) getHeldBytes() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.heldBytes
}

func (c *limitedConnection) addHeldBytes(deltaBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if deltaBytes = max(deltaBytes, -c.heldBytes); deltaBytes == 0 || c.isClosed && deltaBytes > 0 {
		return
	}
	c.heldBytes += deltaBytes
	if l := c.limiter; l.heldBytes.Add(deltaBytes) <= l.limitBytes && l.excessTime.Load() != nil {
		l.excessTime.Store(nil)
	}
}

// Close implements net.Conn.
func (c *limitedConnection) Close() error {
	c.mutex.Lock()
	c.isClosed = true
	c.mutex.Unlock()
	c.addHeldBytes(-c.getHeldBytes())
	c.limiter.removeConnection(c)
	return c.Conn.Close()
}
